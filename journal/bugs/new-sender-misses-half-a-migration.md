# With `pgoutput`, after a restart beside a job and a migration, later rows lacked a field

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test, which traced the cause in PostgreSQL's source.
- **How it showed:** A migration added a field to a composite type, and a job wrote that type before the migration committed. The decoder was restarted while the job was open. Every later transaction's rows then lacked the field.
- **Cause:** The slot's `restart_lsn` had moved to between the migration's statement and its commit. The new sender never read its invalidations, so the job's first row filled the caches for good. A change of the publication did the same to a whole table.
- **Fix:** A table remembers between which places in the WAL such a migration lay. If a sender begins there, the table and all that share the type give up their rows. Once the open transactions have ended, the decoder starts another sender, and copies them. [The design](../700-when-pgoutput-cannot-be-trusted.md) has the reasons.
- **Test:** The two tests `a_sender_that_begins_within_…`, and `a_reconnection_beside_a_job_and_a_whole_migration_costs_no_second_sender`, in `tools/e2e/tests/e2e/postgres_source/stale_senders.rs`.
- **Cost:** After such a reconnection, those tables wait for the open transactions, and there is one more reconnection. Each session's start takes one more round trip.
