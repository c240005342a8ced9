# A restore without `--clean` fails on the publication of a decoder that is already there

**Open.**

- **How it showed:** A dump of one followed database was restored into another, with the same `--slot`. `CREATE PUBLICATION` failed, since it exists.
  A decoder's first start in the middle of a restore does the same.
- **Cause:** The first publication has the slot's name, and a dump holds it. [The earlier fix](bug-restore-into-the-source-fails.md) needs the restore to drop it first.
- **What a fix needs:** A random ending on the first name too. That changes a documented name, and was not tried. It would still not mend a database's own dump.
- **Test:** `a_dump_of_one_followed_database_can_be_restored_into_another` in `crates/freshet/tests/e2e/postgres_source/owners_work.rs`, marked as expected to fail.
