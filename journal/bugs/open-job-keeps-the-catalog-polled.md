# A transaction that was open at a decoder's start keeps the catalog polled, so that migrations cost copies

**Open.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of heavy loads.
- **How it showed:** After a takeover beside 5,000 tables, migrations and long jobs, 128 tables were copied again, and lag stayed over 20 s. Unceasing DDL puts off the end of polling too.
- **Cause:** Such a transaction may have changed the catalog before the redo point, so it is awaited, unless it is [of another database](idle-transaction-makes-every-migration-cost-a-copy.md). The hand-over also needs a moment with no change under way.
- **What a fix needs:** To note each transaction's first write to a catalog, keep that across restarts, and await only those. Locks alone prove nothing, as `GRANT` and `CREATE TYPE` keep none. Ending the session at such a commit, as for other databases, comes too late here: the job's rows have been read by then. This has not been built.
- **Test:** `old_transactions::nor_is_one_that_idles_in_ours` is expected to fail.
- **Since:** A session that has [a checkpoint of the catalog](../520-a-checkpoint-of-the-catalog.md) waits for nobody. This is left for one without, as at a first start.
- **Cost:** Copies, until that transaction ends. No answer is wrong.
