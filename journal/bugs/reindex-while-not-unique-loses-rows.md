# Rows are lost if an index is rebuilt while `indisunique` is cleared

**Open.**

- **Kind:** Lost data
- **Workaround:** Drop the index for the load and create it again, and do not edit `pg_index`.
- **Found by:** an independent model-run test of [the fix for that flag](index-switched-off-by-other-flags-loses-rows.md). The loss is older than that fix, which missed this case.
- **How it showed:** A load clears `indisunique` in `pg_index` and repeats a key, which the decoder sees. Then `REINDEX` runs and the flag is set again, both before the next reading. The replica has one of the two rows. With `pgoutput`, 5 of 6 tables lost a row. With the WAL reader, all 6 did if the decoder was down for the last two steps, and none otherwise.
- **Cause:** By reading, `is_still_lapsed` in `judge/lapses.rs` takes the new file for a checked build. But `REINDEX` checks nothing in an index that is not unique.
- **What a fix needs:** A new file must not end a lapse if the index's row in `pg_index` was written after the build. It has not been tried.
- **Test:** `wal::unenforced_keys::an_index_is_rebuilt_while_it_is_not_unique`, which is expected to fail. It covers the WAL reader only.
- **Cost:** None.
