# `--salvage` shows materialized views, defaults, checks and comments of what was excluded after the copy was made

**Open.**

- **Kind:** Security
- **Workaround:** Let only those read a kept copy who may read all that it has.
- **Found by:** a model-run test of the fixes.
- **How it showed:** A column was excluded after a copy had been kept. `--salvage` hid the column, and showed it through a materialized view, and its default in the catalog.
- **Cause:** `later_exclusions` goes only by the names and numbers of tables and columns, and the copy's mirror is served as it is.
- **What a fix needs:** The copy's materialized views must be set aside as the decoder would, and its mirror's texts withheld. That has not been tried.
- **Test:** `it_hides_a_materialized_view_of_that_and_its_defaults_too` in `postgres_source/kept_copies/later_exclusions.rs` is expected to fail.
