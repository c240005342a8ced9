# Held rows could push out the keys that guard a `COPY` against a delete

**Fixed.**

- **Kind:** Lost data
- **How it showed:** By reading. No row was seen lost.
- **Cause:** The last keys that a job has inserted are kept, to notice [a delete that overtakes one](../032-an-insert-before-a-delete.md). Its ordinary rows and
  those that are [held for a copy](copy-starves-beside-overlapping-loaders.md) shared one window, but are not placed in the order in which they came.
- **Fix:** Each has its own window (`translate/overtaking.rs`).
- **Test:** `held_rows_that_are_placed_late_do_not_push_out_the_keys_of_a_copy`, in that file.
- **Cost:** Up to 16 kB for each table of which a job holds rows, within the share of those keys.
