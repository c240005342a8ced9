# A decoder's first start drops the publication that a restore is filling

**Open.**

- **How it showed:** A dump of a followed database was being restored into another, and had made the publication and its comment. Then a decoder with the same `--slot`
  started there for the first time. The restore's `ALTER PUBLICATION … ADD TABLE` failed, since that no longer existed. No row was wrong.
- **Cause:** A decoder with no stream drops every publication that has one of its slot's names and our comment (`drop_ours` in `source/publication.rs`). It cannot tell a
  restored one from the one that it made before it lost its disk. It is what is left of [a wider bug](bug-restore-meets-our-publication.md).
- **What a fix needs:** To empty such a publication and leave it, as a running decoder does, and yet not to leave one behind at each start on an empty disk. That was not tried.
- **Test:** `a_restore_can_add_its_tables_to_the_publication_after_a_decoders_first_start` in `crates/freshet/tests/e2e/postgres_source/owners_work.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
