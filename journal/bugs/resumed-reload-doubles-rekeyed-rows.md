# A resumed reload doubled the rows whose keys it changed

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of migrations.
- **How it showed:** A job truncated and loaded a table, was resumed, and changed 100 keys under `REPLICA IDENTITY NOTHING`.
  The replica had those rows under both keys.
- **Cause:** The new session guessed a schema that equalled the exact one of the bookmark, and so went on as if it were
  exact. Updates with no old key were then not held in doubt.
- **Fix:** A guess begins a writing of its own.
- **Test:** `wal::loads::a_resumed_reload_may_change_keys_under_another_replica_identity`.
- **Cost:** Such a table is copied.
