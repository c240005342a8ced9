# A view's printed text takes a table for its `WITH` query of the same name

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of clients.
- **How it showed:** Beside `WITH orders AS (…)`, `pg_get_viewdef` prints `public.orders` as `orders`.
- **Cause:** `without_needless_schemas` goes by the search path alone.
- **What a fix needs:** To collect the names of the text's `WITH` queries, and keep the schema of a table that has one. It was found too late for that.
- **Test:** `views::a_printed_view_keeps_the_schema_of_a_table_that_a_with_query_hides` is expected to fail.
- **Cost:** None so far.
