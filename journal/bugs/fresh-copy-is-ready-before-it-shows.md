# As a fresh copy ended, a replica said that its tables did not exist

**Fixed.** It was never released.

- **Kind:** Wrong answers
- **How it showed:** in [two outside runs](../354-outside-checks-of-copies-under-faults.md), a replica that had begun from an empty base backup gave `42P01` for about 0.1 s.
- **Cause:** a fresh copy holds readers where it began. If it ends amid DDL, they move on only with a later mark, since the marks made during the copy are withheld.
  The decoder took a withheld mark for one that readers had followed, and gave out positions. The replica then asked only whether it had applied that far.
  So too a replica that had kept its old rows passed `max_staleness` with them.
- **Fix:** the decoder gives no position until a mark has moved readers past the switch. A replica is ready only once the snapshot that readers get has reached its target.
  An outdated store also goes on answering if its successor comes from a donor whose readers were held; that replica used to refuse meanwhile.
- **Test:** `a_fresh_copy_that_ends_amid_migrations…` in `tools/e2e/tests/e2e/postgres_source/recovery.rs`.
- **Cost:** under unceasing DDL, a replica becomes ready one proved reading later.
