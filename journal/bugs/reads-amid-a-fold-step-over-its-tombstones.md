# A small report could take seconds while many jobs' rows were folded

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test of the whole night on separate machines.
- **How it showed:** Half a minute after 300 jobs committed, a report of 30 ms took 2 to 17 s. Answers were right.
- **Cause:** The report built the image of a region ten times its size, and each stretch of that stepped over all the tombstones that the fold had left in the region. Other reads of a range passed them again and again too.
- **Fix:** [Each cursor ends near what it is wanted for](../830-reads-amid-a-fold.md), and a small query leaves the image to the background.
- **Test:** `a_read_steps_over_few_more_tombstones_than_lie_in_its_own_range` and `a_small_report_leaves_its_regions_image_to_the_marker`, in `crates/store/tests/store/amid_folds.rs`.
- **Cost:** A scan by row of a folded table looks into the tree of segments once more for each page.
