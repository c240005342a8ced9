# A prepared statement fails for good after a change of type and a new label

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** `… WHERE customer = $1 AND stage = $2` survived `ALTER customer TYPE bigint`. After `ALTER TYPE
  stage ADD VALUE` it gave `42883 operator does not exist: stage = stage` each time.
- **Cause:** To follow labels it is prepared again from its wording (`crates/server/src/session/extended.rs`). `$1` is
  now a `bigint`, so the new plan does not look the same, and the old one stays.
- **Fix:** It is prepared again with the types that its parameters had, and only enums are inferred afresh. A prepared `DECLARE` is followed too.
- **Test:** `a_prepared_statement_follows_a_new_label_after_a_change_of_type` and `a_prepared_declare_follows_a_new_label` in
  `tools/e2e/tests/e2e/postgres_source/later_changes.rs`. Both failed without the fix.
- **Cost:** none known.
