# The WAL of a standby, and its own lag

- **Topic:** Behind PostgreSQL

**Problem.** `--read wal` refused a standby. With `pgoutput`, lag and `max_staleness` were measured against the standby, so one whose replay
was paused looked perfectly fresh.

## Reading it

Removing the refusal was nearly enough: the physical slot outlasts a promotion, and the sender's end of timeline starts a new session.

**What failed.** A standby sends all that it has *received*. The translator then waited, within a batch, for a commit to be replayed, and gave no
heartbeats meanwhile. With replay paused, a replica that restarted never answered. Now [a gate](../crates/postgres/src/walsender/replay_gate.rs)
cuts each message at the replay position, so the rest of the decoder sees what it would on a primary. It costs a connection, and a query for each wait.

## Its lag

| Sign | What is wrong with it |
|---|---|
| Replayed equals received | True behind a cut or thin link too. It is used only for the lag that is shown, once nothing has come for 250 ms |
| The last commit's time | It ages while the primary is idle, and compares two clocks |
| `pg_stat_wal_receiver` | It needs `pg_read_all_stats`, and an idle primary speaks only at half of `wal_receiver_timeout` |
| Asking the primary | Exact, by our own clock. But the primary then hears of us |

So the primary is asked if the URL names it, and otherwise the second and third serve. Without proof `max_staleness` refuses.

A replica that starts still waits only for the standby's position. No replica has ever shown more, and behind a standby with
`recovery_min_apply_delay` it would otherwise be down for that long. `Request::Position` says which of the two is wanted.

**Limits.** [Positions](../crates/postgres/src/slot/position_limit.rs) are drawn from the source's WAL, and a snapshot needs a record of running
transactions. So with no way to the primary, a session or a copy waits until that writes. PostgreSQL 14 and 15 can make no such snapshot on
a standby. Behind a cascade, `pg_stat_wal_receiver` tells only of the last hop.
