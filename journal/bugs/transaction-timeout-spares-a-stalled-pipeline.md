# transaction_timeout spared a client that read no replies

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of the built-in primary.
- **How it showed:** A stalled pipeline kept its row lock long past the timeout.
- **Cause:** Between two statements, the wait to send replies had no deadline of the transaction's.
- **Fix:** Every wait for the client ends with that deadline.
- **Test:** `transaction_timeout_ends_a_client_that_reads_no_replies`, in [mistakes.rs](../../tools/e2e/tests/e2e/mistakes.rs).
- **Cost:** None.
