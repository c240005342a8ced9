# A write tested a wide row twice if it had to wait for it

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `UPDATE … WHERE id = 1 AND random() < 0.5` chose a row of 300 kB, waited for its lock, and half of the time then left it alone, though nobody had changed it.
- **Cause:** A waiter [drops a wide row](lock-waiters-block-reads-of-wide-rows.md), and asked its condition again of the row that it read afterwards.
- **Fix:** It remembers that the row has qualified, and asks again only if the row has changed.
- **Test:** `a_wide_row_that_is_waited_for_is_tested_once` in `tools/e2e/tests/e2e/waiting.rs`, which failed without the fix.
- **Cost:** none.
