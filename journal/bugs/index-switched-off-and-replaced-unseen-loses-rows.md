# Rows were lost if a key's index is switched off by hand for a load, and no reading of the catalog shows a trace of that

**Fixed.** It took a decoder that polls the catalog, or an edit before the first copy.

- **Kind:** Lost data
- **Found by:** reading the fix of `index-switched-off-between-readings-loses-rows`.
- **How it showed:** While the decoder was down, a superuser cleared `indisready`, repeated a key, deleted the older row,
  set the flag again and ran `REINDEX CONCURRENTLY`. The replica lacked the row.
- **Cause:** The edited row of `pg_index` is gone, and the catalog looks as after any such `REINDEX`.
- **First fix:** With the physical WAL, that case has the table copied. A commit names the relations that it has altered,
  and an `UPDATE` of `pg_index` names the index without its table, which no step of `REINDEX CONCURRENTLY` does
  (`wal/identity.rs`). [A rewrite](vacuum-full-makes-an-unsound-index-a-key.md) no longer hides a lapse, nor does a move one that was seen.
- **Fix:** [A replica counts the table](../460-rows-must-add-up.md) after each copy, and after each change of its key's index. It then has it copied.
  A table of over 64 MB [answers during the second kind of count](repeated-key-is-folded-until-the-next-count.md).
- **Test:** `wal::unenforced_keys::with_pgoutput_an_index_is_switched_off_and_then_replaced_between_two_readings`.
- **Cost:** That of the count.
