# After a restore from a dump, a second cluster with the same `--slot` dropped the first one's slot

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** The first cluster had `--publication`, and its decoder was down. The second made its own publication, and took the slot.
- **Cause:** Such a decoder took a restored publication of ours for proof, since `pg_upgrade` carries both that and the slot. It is the rest of [an older bug](restored-publication-vouches-for-a-slot.md).
- **Fix:** A restored publication speaks only for a slot that nobody has read, and that is from before the server's first commit, as an upgrade's is.
- **Test:** `what_the_source_pays::a_restored_publication_gives_no_slot_to_a_decoder_that_makes_its_own`.
- **Cost:** None.
