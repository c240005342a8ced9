# With `pg_catalog` late in the search path, a built-in configuration of text search is used in place of the source's own of that name

**Open.**

- **Kind:** Wrong answers
- **Workaround:** Give your own configuration another name, or leave `pg_catalog` first.
- **Found by:** A model-run comparison with PostgreSQL.
- **How it showed:** With `public.english` a copy of `simple`, and `search_path = public, pg_catalog`, `to_tsvector('english', 'running')` gave `'run':1`. PostgreSQL gives `'running':1`.
- **Cause:** `Configuration::named` takes a bare name for the built-in one. The overrides list only built-in configurations that have been altered.
- **What a fix needs:** The overrides must list namesakes with their schemas, and the look-up must know the path. To list them as altered would refuse every source that has one, whatever its path. Neither has been tried.
- **Test:** `a_configuration_of_text_search_may_hide_a_built_in_one` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which is expected to fail.
- **Cost:** None, since nothing has changed.
