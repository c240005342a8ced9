# Rows are lost if a key's index is switched off by hand for a load, and no reading of the catalog shows a trace of that

**Open.** It takes a decoder that polls the catalog, or an edit before the first copy.

- **Kind:** Lost data
- **Workaround:** Drop the index for the load and create it again, and do not edit `pg_index`.
- **Found by:** reading the fix of `index-switched-off-between-readings-loses-rows`.
- **How it showed:** While the decoder was down, a superuser cleared `indisready`, repeated a key, deleted the older row,
  set the flag again and ran `REINDEX CONCURRENTLY`. The replica lacked the row.
- **Cause:** The edited row of `pg_index` is gone, and the catalog looks as after any such `REINDEX`.
- **Mended so far:** With the physical WAL, that case has the table copied. A commit names the relations that it has altered,
  and an `UPDATE` of `pg_index` names the index without its table, which no step of `REINDEX CONCURRENTLY` does
  (`wal/identity.rs`). [A rewrite](vacuum-full-makes-an-unsound-index-a-key.md) no longer hides a lapse, nor does a move one that was seen.
- **What is left:** `pgoutput` tells nothing of such commits. By reading, an edit is also hidden from either front end by
  these, between the same two readings: `CLUSTER ON`, a new replica identity, a later rename or move of the index,
  or the making of the index itself. So is one of several indexes at once, if one of them is the identity by `USING INDEX`.
- **What a fix needs:** Replicas would have to notice an insert of a key that they hold, which ends blind writes. Copying a
  table whenever its key has another index between two readings would mend the first form, but would make every ordinary
  `REINDEX CONCURRENTLY` cost a copy with `pgoutput`.
- **Test:** `wal::unenforced_keys::with_pgoutput_an_index_is_switched_off_and_then_replaced_between_two_readings` is an
  expected failure. `an_index_is_switched_off_and_then_replaced_between_two_readings` passes.
- **Cost:** The rows are missing until `source recopy`.
