# Floats lost digits behind a pooler that dropped a setting

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A pooler left `extra_float_digits` out of the startup packet. Replicas held 0.3 for
  0.30000000000000004.
- **Cause:** Settings were pinned only in that packet, and a copy's query went back to them by a reset.
- **Fix:** Each is also set after the login, and read back. A copy's query names the values. See
  [221](../221-connecting-as-libpq-does.md).
- **Test:** `values_are_whole_behind_a_pooler_that_drops_every_setting` in
  `tools/e2e/tests/e2e/postgres_source/ways_to_connect`.
