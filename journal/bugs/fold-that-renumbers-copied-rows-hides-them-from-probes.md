# A fold that renumbered copied rows hid them from probes

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** In an outside check, 13 s after a table had been copied again, a read through an index lacked about 150 rows that a scan in the same snapshot gave. It was never released.
- **Cause:** To [save disk](../325-disk-beside-a-standby.md), `6d5be2f0` had a fold give copied rows the lowest position. But a probe knows a version by its position. One that met
  the same row before and after the fold took it for replaced, and could mark it so for later probes. The model test passed.
- **Fix:** That commit is reverted. A version keeps its position for life.
- **Test:** `a_probe_loses_no_copied_row_to_a_fold_that_comes_in_its_midst` in `crates/store/tests/store/indexes.rs`. It has a whole fold within a probe. The check's own case, a probe
  between two writes of a fold, was worked out from its record and not reproduced.
- **Cost:** By estimate, 14 bytes for each row of a table with random keys that was copied in ranges.
