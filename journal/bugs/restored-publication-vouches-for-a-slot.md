# Beside a given publication, a restored one let a second cluster take the first one's slot

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** A database had been restored from the dump of a followed one, and was followed with `--publication`. While its decoder was down, another cluster's started with the same `--slot`.
  It should have refused. It dropped the slot, and so cost the first a fresh copy. No release had this.
- **Cause:** Our marked publication proves that a slot is ours, and a restored one [is now left for good](first-start-drops-a-restored-publication.md).
- **Fix:** With `--publication`, one that is restored proves nothing (`source/publication.rs`). A decoder that makes its own still takes it for proof, as it does after an upgrade.
- **Test:** `a_restored_publication_does_not_give_one_clusters_slot_to_another` in `tools/e2e/tests/e2e/postgres_source/owners_work.rs`.
- **Cost:** none.
