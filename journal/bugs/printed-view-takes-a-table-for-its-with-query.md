# A view's printed text takes a table for its `WITH` query of the same name

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of clients.
- **How it showed:** Beside `WITH orders AS (…)`, `pg_get_viewdef` prints `public.orders` as `orders`.
- **Cause:** `without_needless_schemas` went by the search path alone.
- **Fix:** It keeps the schema of a table whose name is that of a `WITH` query of an enclosing clause, as PostgreSQL's `generate_relation_name` does. A later query
  of the same clause counts too. Types and functions of that name still lose their schemas.
- **Test:** `views::a_printed_view_keeps_the_schema_of_a_table_that_a_with_query_hides`.
- **Cost:** A printed `WITH` clause is read twice.
