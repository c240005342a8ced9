# has_table_privilege was false for every sequence

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** It was false for one that the role read on that replica.
- **Cause:** Whatever was neither table nor view counted as excluded.
- **Fix:** A sequence counts as present.
- **Test:** `sequences_and_the_views_of_sessions_have_the_rules_of_other_relations`, in [postgres_source/roles/in_force.rs](../../tools/e2e/tests/e2e/postgres_source/roles/in_force.rs).
- **Cost:** None.
