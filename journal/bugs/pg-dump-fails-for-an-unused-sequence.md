# An unused sequence failed `pg_dump`

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients, and again, as `unused-sequence-fails-the-dump`, by one of rights.
- **How it showed:** With a superuser as the decoder, and a database that another role owns, one empty table with a `serial` key failed every dump with `55000`.
- **Cause:** Only a query by name gives an unused sequence's value. The schema's owner could swap a table in under that name, whose index would run code as the decoder, so the sequence was left out.
- **Fix:** From PostgreSQL 18, `pg_get_sequence_data` needs no name. Before that, the decoder locks `pg_namespace` in SHARE mode without waiting, within one message, so that no schema is renamed between its check and its query. A standby before 18 can do neither, and still refuses. Taking the sequence's start for its value was rejected, since `setval(…, false)` is common.
- **Test:** `a_dump_has_the_unused_sequences_of_a_database_that_an_ordinary_role_owns` in `postgres_source/dumps.rs`.
- **Cost:** While there is such a sequence, DDL on schemas can wait for the reading of up to 32 of them.
