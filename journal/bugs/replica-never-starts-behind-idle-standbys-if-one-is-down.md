# Behind an idle primary, a replica does not start if one of two standbys has been down since before the decoder's start

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** The URL named two standbys and no primary. The replica still refused logins after 60 s.
- **Cause:** [A silent host counts as what it last was](replica-never-starts-while-one-of-two-standbys-is-down.md), but a restart forgets that. It may then be the primary, so the replica waits for proof of how far that is, which comes only with more WAL, or without `pg_read_all_stats` with a new commit.
- **Fix:** Each session stores which other hosts were standbys when they last answered, among the servers of the stream's catalog. That counts until the host answers again, or the timeline changes.
- **Test:** `standbys::freshness::so_it_does_if_the_decoder_has_restarted_since_that_went_down`.
- **Cost:** None.
