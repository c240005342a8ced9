# What counts as a standby's receipt

- **Topic:** Behind PostgreSQL

## The problem

Commits wait until the URL's standbys have received them. But a session's first answer had a rule of its own, which gave a standby up with no word from the primary,
and a receipt was a bare LSN, of which a standby on a dead timeline has plenty.

## Whose history it is

| Option | Outcome |
|---|---|
| `received_tli` in `pg_stat_wal_receiver` | It takes `pg_read_all_stats` |
| `pg_control_recovery()` | Its timeline moves only when a page is written, so it may lag by a restartpoint |
| A landmark that the standby has replayed | Exact, but a standby whose replay is delayed would not count for that long, and without a primary in the URL none can be left. Not built |
| `IDENTIFY_SYSTEM` for each receipt | It would hold a sender on each standby, and fill a log that has `log_replication_commands`. Not built |
| **`IDENTIFY_SYSTEM` whenever the standby has another receiver** | Chosen. A receiver is started anew whenever its standby is pointed elsewhere |

A restore keeps the timeline. Its standby is then ahead of the primary, which no sound one ever is, and does not count until it has restarted or has replayed past that place.

Two forms are left. A restored primary may have passed its standby before any decoder looks. And a cascaded standby follows its sender's promotion with the same receiver,
which matters only if that sender is not in the URL.

## What it costs

Two logins at the start of a session, before its first commit shows. After a start of the decoder, a standby that is silent or far behind holds commits for the patience, once: it was 2 s or nothing.
Later sessions remember whom the first has given up. A standby with no free WAL sender is given up, and the log says why.
