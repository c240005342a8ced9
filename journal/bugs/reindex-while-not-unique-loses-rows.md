# Rows were lost if an index is rebuilt while `indisunique` is cleared

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of [the fix for that flag](index-switched-off-by-other-flags-loses-rows.md). The loss is older than that fix, which missed this case.
- **How it showed:** A load clears `indisunique` in `pg_index` and repeats a key, which the decoder sees. Then `REINDEX` runs and the flag is set again, both before the next reading. The replica has one of the two rows. With `pgoutput`, 5 of 6 tables lost a row. With the WAL reader, all 6 did if the decoder was down for the last two steps, and none otherwise.
- **Cause:** By reading, `is_still_lapsed` in `judge/lapses.rs` takes the new file for a checked build. But `REINDEX` checks nothing in an index that is not unique.
- **Fix:** [A replica counts the table](../460-rows-must-add-up.md) after each copy, and after each change of its key's index. The folded copy never shows, and the index is no key until it is rebuilt.
- **Test:** `wal::unenforced_keys::an_index_is_rebuilt_while_it_is_not_unique`.
- **Cost:** That of the count.
