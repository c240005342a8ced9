# Comments on excluded things' constraints, checks of whole rows and generated expressions reached replicas

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run test of the fixes.
- **How it showed:** A replica's `pg_description`, `pg_get_constraintdef` and `pg_get_expr` gave those texts for an excluded table or column.
- **Cause:** Only comments on relations and columns were withheld, a check of the whole row names column zero, and generated columns were spared.
- **Fix:** All three are withheld.
- **Test:** `no_default_check_or_comment_of_an_excluded_table_or_column_reaches_a_replica` in `postgres_source/lasting_exclusions.rs`.
