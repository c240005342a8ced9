# Updates fail on the source while a published table has no identity, unless a superuser has installed our triggers

**Open.**

- **Kind:** Harm to the source
- **Workaround:** Install `etc/withdraw-at-once.sql`, read the physical WAL, or give the table `REPLICA IDENTITY FULL` before you drop its key.
- **How it showed:** A key was dropped, and the next one's index was built concurrently. Updates failed for all that time, with the decoder up. So
  they do within a transaction that swaps a key, while the decoder is down, and from PostgreSQL 18 when a `FULL` table gains a virtual column.
- **Cause:** PostgreSQL refuses updates of a published table with no identity. To withdraw it, the decoder needs the lock that the build holds.
- **Mended so far:** `etc/withdraw-at-once.sql` now withdraws every table that loses its identity, in the same transaction, and `source check` offers it
  and `--read wal`. Only `DROP INDEX CONCURRENTLY` of an identity's index still leaves a gap, until it ends: it commits before any trigger may write.
- **What a fix needs:** For a source that has neither, none can be whole. pgoutput sends the updates of a table only if a publication has it, and PostgreSQL
  refuses them on just that condition. So the publication must change between two statements of another session's transaction, with the table locked. Only an
  event trigger runs there, which takes a superuser, and we install nothing unasked.
- **Tried, by hand on 15 and 18:** Beside an index's build, `DROP TABLE` and `SET TABLE` of the publication both wait for its lock. `DROP PUBLICATION` does not, and updates then succeed, also if another
  publication with the other tables takes its name. That would shorten this one form to a moment. But a table is trusted only while it keeps its row in one publication, so it would cost a fresh copy of all
  tables, which any table's owner could then bring about at will. To carry that proof across such a swap was not attempted.
- **Test:** `a_table_can_be_updated_while_the_index_of_its_next_key_is_built` in `tools/e2e/tests/e2e/postgres_source/published_tables.rs`, marked as expected
  to fail, with `55000`. `with_the_optional_triggers_no_way_of_losing_an_identity_makes_an_update_fail` beside it passes.
- **Cost:** with the triggers, a few queries of the catalog in each `ALTER TABLE` and `DROP`, and a copy of each table that they withdraw.
