# A voter that had stopped taking the log was called healthy and spare

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A follower's disk was full. Every `/health` was 200, and `status` said that writes go on if one is lost. The other follower was
  stopped, and no write was acknowledged.
- **Cause:** The count was of the voters that answer, and not of those that keep up. A voter was ready regardless.
- **Fix:** A follower is stuck once one write of its WAL has taken five election timeouts, as long as a leader allows itself. It then
  answers 503. The leader leaves out one that is behind and has not moved for as long, and `freshet voters list` names it.
- **Test:** `a_follower_that_cannot_append_is_neither_healthy_nor_spare` in `tools/e2e/tests/e2e/voters/spare.rs`.
  Without the fix it was never counted out.
- **Cost:** A voter's status has one more field.
- **Attack:** Only read, for an idle or slow follower that might be taken for stuck; nothing was found.
