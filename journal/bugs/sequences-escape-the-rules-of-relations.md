# Sequences escaped the rules of other relations

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** One was read with no `USAGE` on its schema. A view of one, and a grant on its column, gave `42501`.
- **Cause:** The functions that read a sequence checked only the caller's grant on the whole of it.
- **Fix:** Its name goes through the same check as a table's. The functions then take a random ticket of that statement, which no client can name.
- **Test:** `sequences_and_the_views_of_sessions_have_the_rules_of_other_relations`, in [postgres_source/roles/in_force.rs](../../tools/e2e/tests/e2e/postgres_source/roles/in_force.rs).
- **Cost:** The decoder keeps three more catalog rows for each sequence, to follow the grants on its columns.
