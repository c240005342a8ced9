# A table that only replicas have hid the source's table of that name

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run test of `d86555c7`.
- **How it showed:** `TABLE freshet_indexes` gave the replica's own rows, although the source has `public.freshet_indexes`. So did `pg_get_keywords` and `pg_control_checkpoint`.
- **Cause:** They are in `pg_catalog`, which is searched first.
- **Fix:** Such a bare name means the source's relation, if the search path has one. The replica's own is then reached behind `pg_catalog`.
- **Test:** `a_table_of_the_source_is_not_hidden_by_one_that_only_replicas_have` in `tools/e2e/tests/e2e/postgres_source/meaning/functions/rows_and_names.rs`.
- **Cost:** None.
