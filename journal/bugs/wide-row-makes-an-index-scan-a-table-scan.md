# One wide row made a read by an index a scan of its table

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test that timed short reads beside a physical standby.
- **How it showed:** In a table of 200,000 rows, of which one in a hundred had 270 kB, `SELECT sum(pages) … WHERE route = $1` took 660 times a standby's time. Such a table's joins by key were reports too.
- **Cause:** A row of over 256 kB may be read only with memory that has been claimed, and neither a probe nor a short run can wait for that. So both gave up at any key that might be wide, even on an idle node, and the report that followed could not use the index either.
- **Fix:** They claim the memory if there is room at once, and give up only if there is none. They keep only the columns that the statement names. See [851](../851-wide-rows-and-repeated-loops.md).
- **Test:** `a_wide_row_is_read_through_an_index_or_by_a_join_like_any_other` in `postgres_source/meaning/awkward_reads.rs`.
