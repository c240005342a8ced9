# Any user's huge comment has all tables copied again and again

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A user with no rights gave a temporary table a comment of 70 MB. All tables were copied afresh
  every two seconds while it existed.
- **Cause:** `source/wire/mod.rs` makes any oversized message a reason to copy afresh. A copy's reader catches that, and
  the mirror's does not.
- **Fix:** The mirror drops the rest of such an answer, and goes on without that relation or definition, as it did for a
  row of 8 MB.
- **Test:** `a_huge_comment_costs_no_copy` in `tools/e2e/tests/e2e/postgres_source/odd_catalogs.rs`. Without the
  fix the decoder copies afresh.
- **Cost:** While the row exists, replicas refuse queries of its relation, and each reading fetches it and drops it.
- **Attack:** A second reader read the change and ran its test. Nothing came of it.
