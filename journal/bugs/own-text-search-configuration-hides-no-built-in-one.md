# With `pg_catalog` late in the search path, a built-in configuration of text search stood in for the source's own

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison with PostgreSQL.
- **How it showed:** With `public.english` a copy of `simple`, and `search_path = public, pg_catalog`, `to_tsvector('english', 'running')` gave
  `'run':1`. PostgreSQL gives `'running':1`.
- **Cause:** A bare name was taken for the built-in one.
- **Fix:** The overrides list each namesake with its schema. A name is refused if such a schema comes before `pg_catalog` in the path.
- **Test:** `a_configuration_of_text_search_may_hide_a_built_in_one`.
- **Cost:** None, while `pg_catalog` is first.
