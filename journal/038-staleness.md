# A bound on staleness that no clock can break

- **Topic:** Regions

**Problem.** A session wants no answer that is more than, say, 5 s stale. `freshet status` takes lag from the primary's
heartbeat and the replica's clock. If that clock is a minute slow, a replica that is a minute behind looks fresh.

**Options.** These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Heartbeats, and a margin for skew | Wrong, silently, on the day that the margin is |
| Estimate the skew from round trips | A clock that is stepped between two estimates breaks it |
| The time since the last heartbeat *arrived* | A replica that is catching up gets old heartbeats all the time |
| Pass an age down the tree in every pulse | Safe, and never waits; but every decoder would question the primary all the time, for a setting that few use |
| Ask the primary, when a session needs it | Chosen |

**Choice.** The replica notes its own monotonic time, and asks for the primary's position, as it does at a start. With two
copies a deposed primary cannot answer that. Once the replica has applied that far, it has all that was acknowledged before the
time it noted. The next question goes out when a quarter of the bound is used, so steady queries do not wait.
A query is refused if a position that was given more than the bound ago is still not applied, or if the question fails.

The price: a first query waits for the answer, and each question opens a connection at every level of the tree. A replica
asks at most 20 times a second, however many sessions it has.

**Found on the way.** `COMMIT; SELECT pg_current_wal_lsn()` in one message could give a position before that commit, which was
not yet durable. Waiting for it on a replica would have shown the old state. It now gives at least the session's last commit.

`WAIT FOR LSN` was tried on PostgreSQL 19, and `e2e/freshness.rs` holds the states and statuses that it gave. It takes no
parameters there, hence `wait_for_lsn`.
