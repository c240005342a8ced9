# After DDL that was undone while the decoder was down, each `VACUUM FULL` costs a copy until `REINDEX`

**Open.**

- **Kind:** Memory and delay
- **Workaround:** `REINDEX` the table.
- **Found by:** an independent model-run test of the fixes of indexes that were switched off.
- **How it showed:** With the physical WAL and the decoder down, a table had `CLUSTER USING` and `SET WITHOUT CLUSTER`. Each
  later `VACUUM FULL` had it copied.
- **Cause:** That DDL leaves the trace of a switch, so the index counts as lapsed and the rows are keyed by their places. This
  is a regression from the fix of `vacuum-full-makes-an-unsound-index-a-key`: before it, the first rewrite ended the lapse,
  and lost rows if the lapse was real.
- **What a fix needs:** With the physical WAL too, a copy would have to look up each row in the index, and fall back to places
  if one fails. It has not been tried.
- **Test:** `wal::unenforced_keys::a_table_is_rewritten_after_ddl_that_looked_like_a_switch`. It is an expected failure.
- **Cost:** One copy for each rewrite. No answer is wrong.
