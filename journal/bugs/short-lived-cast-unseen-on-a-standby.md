# Behind a standby, a cast whose transaction was open during a reading could come and go unseen

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** In an attack on [the passing over of commits](documented-short-lived-objects.md). A cast was made in a transaction that stayed open for a
  tenth of a second, and dropped just after. A replica showed a commit of its life, and cast without it.
- **Cause:** A new entry in an index makes suspects of all open transactions, and the end of each is a sign. A standby's snapshot does not list them.
- **Fix:** On a standby every reading counts until the oldest open transaction is later than the suspects (`source/stirrings.rs`). So that replicas go on
  moving meanwhile, the snapshot's last transaction tells which commits a reading saw where the place of the replay does not (`translate/readings.rs`).
- **Test:** `a_cast_whose_transaction_was_open_during_a_reading_of_a_standby_is_not_passed_by` in `tools/e2e/tests/e2e/postgres_source/short_lived.rs`.
- **Cost:** Behind a standby, after DDL or a reconnect, replicas move from one reading to the next until all transactions of that moment have ended.
