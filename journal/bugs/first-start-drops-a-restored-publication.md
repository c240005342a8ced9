# A decoder's first start dropped the publication that a restore was filling

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** A dump of a followed database was being restored into another, and had made the publication and its comment. Then a decoder with the same `--slot`
  started there for the first time. The restore's `ALTER PUBLICATION … ADD TABLE` failed, since that no longer existed. No row was wrong.
- **Cause:** A decoder with no stream dropped every publication that had one of its slot's names and our comment (`drop_ours` in `source/publication.rs`). It could not tell a
  restored one from the one that it had made before it lost its disk. It is what was left of [a wider bug](restore-meets-our-publication.md).
- **Fix:** The comment names the publication's own oid, as well as its server. One whose comment names another has been made again from a dump. It is left, and kept empty as
  beside a running decoder, until `source remove`. So that it does not disturb [the proof of an upgrade](upgrade-carries-our-slot-past-the-cap.md), that now asks only that some
  comment names the old server, and none the new one.
- **Test:** `a_restore_can_add_its_tables_to_the_publication_after_a_decoders_first_start` in `tools/e2e/tests/e2e/postgres_source/owners_work.rs`, which also counts the
  publications after a start on an empty disk, and `so_can_one_of_the_databases_own_dump`.
- **Cost:** One more `COMMENT` for each publication. A restored one stays, and so does one that `pg_upgrade` has carried. With `--read wal` or `--publication` [nobody emptied it](restored-publication-fails-updates.md), until a later fix.
