# After a restart, a load that had long committed was sent again

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of restarts and resumed jobs. Its cases are
  `one-row-commit-waits-for-an-old-load-to-be-sent-again` and
  `deleting-loaded-rows-makes-a-restarted-decoder-reconnect-again-and-again`.
- **How it showed:** A load had committed between two transactions that were still open. After a restart of the decoder, a
  small commit waited 29 s. Deletes of the loaded rows ended one session after another.
- **Cause:** The backlog's cursor streamed every transaction up to the latest old one, and learned only at its commit that
  replicas had it. Deletes of its keys passed for overtakings.
- **Fix:** The session takes a snapshot. Once the live cursor has passed that with no commit of an old transaction, the
  backlog passes over all that had ended. It cannot behind a standby, whose snapshots list no transactions, or if an old
  transaction has committed while the decoder was away.
- **Test:** `wal::restarts::a_load_that_has_committed_is_not_sent_again_with_the_transactions_around_it`.
- **Cost:** The backlog begins only once the live cursor has come to the start of the session, unless a commit waits for it.
