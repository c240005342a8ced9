# A transaction that was open across a base backup was told that the store is damaged

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run check of the promises.
- **How it showed:** A `REPEATABLE READ` transaction on a replica got `XX001 the store is damaged … No such file or directory` on a sound disk, after a base backup. The store had more segments than a quarter of the limit on open files. No rows were wrong.
- **Cause:** A store that is being replaced [holds only that many open](segments-use-up-open-files.md). The others go with its directory, and any missing segment was taken for damage.
- **Fix:** A segment knows that its store has been retired. If its file is then missing, the reader gets `40001`, which clients retry, and a message that says why. To keep the directory instead would let one idle transaction hold a whole store's room.
- **Test:** `poor_machines::a_transaction_that_outlasts_a_store_of_many_segments_is_not_told_of_damage`, which failed without the fix.
- **What is left:** By reading only. If RocksDB must open one of such a store's files again, the reader gets `58030`.
- **Cost:** None.
