# Changing the keys of rows with long values filled a replica's disk for good

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run stress test.
- **How it showed:** A job changed the keys of 300 rows 300 times. A table of 37 MB filled 1.5 GB, and no later commit arrived.
- **Cause:** The vacuum wrote the whole row under every key that it had passed through, before it freed any.
- **Fix:** A moved version is skipped if its key was deleted by the horizon with no reader in between. The row's next move is in the same pass, and is filled by way of it.
- **Test:** `postgres_source/moved_keys.rs`.
- **Cost:** A few more seeks in the vacuum for each move.
