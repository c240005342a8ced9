# The source's failover, and a standby as the source

- **Topic:** Behind PostgreSQL

**Problem.** Any change of the source's timeline cost a copy of everything, even on a server that had kept our slot. A URL
could name only one host, and that had to be a primary.

**When a failover is safe.** From PostgreSQL 17 a standby keeps a copy of the slot. That alone proves nothing: the primary may
have sent us commits that the standby never got.

| Check | Why not |
|---|---|
| Demand `synchronized_standby_slots` | It stops our stream whenever the standby is down, which is the operator's choice to make. And it may have been unset when it mattered. |
| Only that the last commit comes again ([79](079-a-source-that-was-put-back.md)) | It misses a lost change of schema, and replicas would claim LSNs that the new primary has yet to write. |
| **The new timeline's history, as well** | Chosen: it must part from ours no earlier than we have read. |

If it parts earlier, replicas show rows that the source does not have. We first let them answer until the new copy was
whole, as they do when only the slot is lost. But those rows are stale, and these are wrong. So every table is refused at once.

**An old primary may live on.** It answers, has the slot, and looks current. So the decoder keeps asking the other hosts for
their timeline, which also spares it a 30 s timeout when the machine has vanished, and it never returns to an earlier one.
Each timeline adds 64 GB to the LSN from which positions are made, so that the new primary's lie beyond the old one's.

**A standby cannot be written,** and positions come from pushing the WAL on ([30](030-positions-behind-postgresql.md)).

| Option | Why not |
|---|---|
| Take positions from the source's clock | A clock that steps back repeats them, and one that was ever far ahead blocks for good. |
| Keep a counter in the name of a spare slot | It takes a slot, and is lost with that standby. |
| **Push through the primary if the URL names it, and else wait for its own writes** | Chosen. |

A standby that restarts replays again from its last restart point, so for a moment its WAL seems to have gone back. We had
not thought of that, and no test had caught it: its replay was over before the decoder returned. The decoder now waits until
the standby has asked its primary for more.

**Commits that are not flushed.** The prober asked for the flushed LSN, which with `synchronous_commit = off` is before the
latest acknowledged commits. A replica could start, or pass `max_staleness`, without them. It now asks for the insert
position, and commits an empty message if that is still unflushed 50 ms later.
