# Rows were lost when a new C library let a key in twice

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test that changed a locale's rules under the source.
- **How it showed:** A key's index missed rows that it had sorted under the former order, so upserts repeated their keys. The
  source had 3,779 rows, and the replica 2,000. After the usual repair, which deletes the older rows and runs `REINDEX`, the
  replica had 1,685 of 5,000 for good.
- **Cause:** Replicas fold rows that share a key, and the decoder doubted an index only for a trace in `pg_index`.
- **Fix:** A key whose collation has changed is no key until it is rebuilt, and [every table's rows must add up](../460-rows-must-add-up.md).
- **Test:** `repeated_keys`, and `ranged_copies::rows_that_share_keys_are_not_lost_when_some_are_deleted_during_the_copy`.
- **Cost:** After a new library on the source, each table with such a key is copied. With the physical WAL it is copied again after `REINDEX`.
