# The proof of history as a state machine

- **Topic:** Behind PostgreSQL

**Problem.** The rules for trusting a server's history were written twice, for a session and for a mere login, each amid its queries. Only real servers could test them, at seconds for each case.

`history/proof.rs` now has the rules and no I/O. An inquiry names the next evidence that it needs, and both callers only fetch that. The verdicts are the same as before.
A test tries 1,728 cases: 18 lineages, six places to which a server may have been restored, and 16 mixes of recycled WAL, forgotten fates, a promotion and a slot. None that has lost something is trusted, and no other is accused of a loss.

**Not moved.** When a session asks for a verdict, and how long a lack of proof is borne, stay in `session`. The slot's own proof is still completed by the translator.

**No new proof was found** for the two known issues.

| Idea | Why not |
|---|---|
| A checkpoint's record on a quiet standby | Its time is in whole seconds, so a twin can write the same bytes |
| The last commit before a standby's copy | It proves the history only up to itself. Another history may have commits between it and the copy, so the slot would have to hold that WAL for as long as the server is quiet |

**Not built:** a standby decoder with a live `pgoutput` sender, and going on after `pg_upgrade`. With `pgoutput`, a takeover still has the source send each open job again.
