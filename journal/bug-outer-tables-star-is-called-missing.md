# An outer table's `*` in a subquery is `42P01`

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes of rights.
- **How it showed:** `SELECT s.* FROM t, LATERAL (SELECT t.*) s` fails, and the source answers.
- **Cause:** a qualified star is looked up only among the subquery's own tables.
- **What a fix needs:** looking outward too, with the check for excluded columns. It has not been tried.
- **Test:** `a_subquery_can_select_an_outer_tables_star` in `crates/freshet/tests/e2e/postgres_source/edges.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
