# `set_config` beside `OFFSET` set nothing, and a call that was only planned set something

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run test of `d86555c7`.
- **How it showed:** After `SELECT set_config(…) OFFSET 1` the setting was missing, and the source had it. After a `set_config` whose statement failed in planning it was empty, and the source lacked it.
- **Cause:** The query engine drops a skipped row's calls. And checking a value made its setting's placeholder.
- **Fix:** `set_config` beside `OFFSET` is refused. A placeholder is made only by a call that is run, and never while a planner tries a function with constant arguments. A function that sets `restrict_nonsystem_relation_kind`, which was ignored, is refused.
- **Test:** `a_setting_is_made_where_the_source_makes_it` in `tools/e2e/tests/e2e/postgres_source/meaning/functions/rows_and_names.rs`.
- **Cost:** A session's first call of a function that sets a custom name runs as a report.
