# Rows are lost if a key's index is switched off by hand for a load, and no reading of the catalog shows a trace of that

**Open.**

- **Kind:** Lost data
- **Found by:** reading the fix of `index-switched-off-between-readings-loses-rows`.
- **How it showed:** While the decoder was down, a superuser cleared `indisready`, repeated a key, deleted the older row,
  set the flag again and ran `REINDEX CONCURRENTLY`. The replica lacked the row.
- **Cause:** The edited row of `pg_index` is gone, and the catalog looks as after any such `REINDEX`. By reading, the edit
  is also hidden by `CLUSTER ON` or a new replica identity between the same two readings, or if it came before the first
  copy. An index that is still unsound is trusted again if it is the identity by `USING INDEX` and the edit was unseen, or
  if it is moved to another tablespace.
- **What a fix needs:** Replicas would have to notice an insert of a key that they hold, which ends blind writes. Copying a
  table whenever its key has another index between two readings would mend the first form, but would make every ordinary
  `REINDEX CONCURRENTLY` cost a copy with `pgoutput` or behind a standby.
- **Test:** `wal::unenforced_keys::an_index_is_switched_off_and_then_replaced_between_two_readings`. It is an expected
  failure.
- **Cost:** The rows are missing until `source recopy`.
