# With `pgoutput`, a replica showed a commit of whose record the standby had only half

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The standby's link stopped in a burst of small commits. The replica showed one more than the promoted standby had.
- **Cause:** A late standby gets its WAL in pieces that end with a page. `pgoutput` announces a commit by its record's start, and only that was held against the receipt.
- **Fix:** The commit message, which has the record's end, waits for the receipt too.
- **Test:** `a_commit_waits_for_a_standby_that_has_half_of_its_record` in `translate/src/tests.rs`.
- **Cost:** One comparison for each commit.
