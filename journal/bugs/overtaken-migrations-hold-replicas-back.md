# With `pgoutput`, endless migrations that write rows and are always overtaken hold replicas back

**Open.**

- **Kind:** Memory and delay
- **Workaround:** Read the physical WAL.
- **How it showed:** Three sessions each replaced a view and wrote a row in every transaction, and waited for a standby. A fourth committed asynchronously. Replicas
  went on answering, rightly, at one old commit until that ended.
- **Cause:** It is what is left of [a wider bug](endless-migrations-hold-replicas-back.md). At every reading, a commit that may have made an object is in the WAL and does not
  show yet, while a later one does. So no place has a catalog that is proved. A commit with a temporary table, with over three savepoints that wrote, or with a
  replication origin has as long a record, and counts too if other migrations never pause or `track_counts` is off. `TRUNCATE`, `ANALYZE`, `VACUUM` and temporary tables are no migrations,
  unless a table's namesake, even a temporary one, has lately been dropped.
- **What a fix needs:** To know what such a commit has made. Its locks show relations, but no function, cast or type. `--read wal` is held back only if the commit that overtakes changes the catalog too.
- **Tried:** To show the place just before the first such commit that a reading has missed, if none of the later ones that it saw can have changed the catalog. That passed every test that there was, and
  is wrong: `pgoutput` does not send a commit that only drops a view, so the reading may have seen one. A replica showed rows of the view's time without the view, as
  `nor_is_it_while_every_reading_misses_a_commit_that_may_be_a_migration` now checks. It was undone.
- **Not tried:** To count a migration as a faint sign unless it leaves [a namesake's trace](type-hides-in-the-count-of-entries.md). Only the fingerprint tells of a view's column or an enum's label that
  is renamed and renamed back, and only the count of a short-lived table that hides nothing, so each of those needs a trace of its own first.
- **Narrowed:** After 10 s of lag the decoder's `status` names this cause, and its `/health` fails.
- **Test:** `migrations_that_write_rows_and_are_overtaken_stop_no_replica_beside_commits_out_of_order` in `tools/e2e/tests/e2e/postgres_source/short_lived.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
