# The mirror misprinted a view, and missed new roles

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Where a table has its schema's name, `pg_get_viewdef` printed `city.id = city` for `city.id = shop.city`. New and renamed roles
  had not shown after 25 s, and by the code they take ten minutes.
- **Cause:** `sql/src/system/names.rs` takes a column's qualifier for a schema. `source/mirror/mod.rs` does not watch the roles.
- **Fix:** `sql/src/system/clauses.rs` follows the clauses of the printed text, and a qualifier goes only where a column cannot stand. The fingerprint has the rows
  of `pg_roles`, and of `pg_user_mappings` and `pg_subscription`, whose versions we may not read either.
- **Test:** `the_catalog_prints_a_view_as_the_source_does_and_learns_of_roles` in `tools/e2e/tests/e2e/postgres_source/source_definitions.rs`.
  The view's text was wrong. It now has more kinds of clause, and a rule, and takes no refusal for an answer.
- **Cost:** none known.
