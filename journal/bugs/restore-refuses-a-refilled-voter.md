# `freshet restore` refuses a voter that has just taken a base backup

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The other two voters were lost just then. The survivor's store was whole, and `freshet restore`
  said that its WAL did not hold what the store needs.
- **Cause:** The store is ahead of the WAL until the leader has sent the rest, and a lone voter refuses that.
- **Fix:** It restores from the store alone when that is ahead, as from a replica's. That also serves a lone voter whose WAL
  has lost its end. A WAL that ends after the store's commits, but before its open transactions' rows, is still refused.
- **Test:** `a_voter_that_has_just_taken_a_base_backup_can_be_restored_from` in
  `tools/e2e/tests/e2e/voters/mishaps.rs`.
- **Cost:** such a restore needs room for two copies.
- **Attack:** With the fix taken out, the test failed: "the WAL holds 0/10000 to 0/10000, but the store needs 0/65E33".
