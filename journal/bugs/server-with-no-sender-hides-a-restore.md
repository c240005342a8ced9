# A restored server that allowed no sender left lost commits showing

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The source was restored with `max_wal_senders = 0`. The decoder connected, and complained of the setting. The replica went on
  showing the lost row.
- **Cause:** A server that [fails the check](unfit-new-primary-leaves-lost-commits-shown.md) was held against the record only through a
  replication connection.
- **Fix:** If none can be had, an ordinary connection asks for the proofs that need none (`judge_by_sql` in `source/history.rs`).
- **Test:** `nor_does_a_server_that_allows_no_sender` in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`. Without the fix the lost
  row went on showing.
- **Cost:** If a source restarts under load with such a setting, replicas refuse until that is mended. Nothing is copied.
