# Commits were skipped on a standby whose WAL a restored primary had overwritten

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the core. The tests here are built from its description. On the old code they show a stuck replica, and never the silent skip.
- **How it showed:** While no decoder ran, the primary was restored on its timeline, and its standby was then promoted. Replicas lacked commits of the new primary for good, or had one that it lacked. With the physical WAL the decoder could also reconnect for ever.
- **Cause:** A standby asks for WAL from the start of a file, and writes the answer over what it has. If it then restarts, it replays the new history, but our slot stays where the old one had put it, beyond new commits. If it does not, its tables have the old history, and its WAL a piece of the new. Every proof passed, since replicas showed nothing that was lost. The decoder relied on a slot being restored with its WAL, which holds only on a primary.
- **Fix:** Before it goes on from the slot of a standby, or after a promotion, the decoder reads the WAL (`history/overwrites.rs`). Between its last proof and the slot, nothing may have been committed to a replicated table. From the slot to where replay stood, each record must follow the last, and no commit may be a second older than an earlier one. Otherwise it copies afresh. Only the last file of each stretch can have been overwritten, so no more is read.
- **Rejected:** A checksum of the last record passed would change the stored position, and say nothing of the WAL ahead. Doubting all WAL after a restart record would cost a copy whenever both servers restart under a stopped decoder. The first guess, that WAL is overwritten before it is replayed, was wrong: a receiver is started again only once replay has run out.
- **Left:** A server that gives no second sender or no physical WAL is [copied if it has restarted](unread-wal-before-a-standbys-slot-passes.md), and else goes unchecked. So does an overwrite whose records end exactly as the old ones did, if they have no commit, or none follows them.
- **Test:** `postgres_source/standbys/overwrites.rs`.
- **Cost:** Such a session begins a few round trips later, and reads up to two files of WAL once more. A clock that is set back just before a failover, under a stopped decoder, costs a copy.
