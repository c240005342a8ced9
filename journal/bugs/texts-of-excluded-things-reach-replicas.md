# The defaults, checks and comments of excluded things reached replicas

**Fixed.**

- **Kind:** Security
- **Found by:** reading the manual, which stated it.
- **How it showed:** A replica's `pg_attrdef` had an excluded table's defaults. `pg_constraint` and `pg_description` had the checks and comments of excluded tables and columns.
- **Cause:** The mirror withheld only an excluded column's default.
- **Fix:** It withholds all three, of both, and `relchecks` counts only the checks that are left. The mirror's snapshot may be ahead of the judge, so a table that has an excluded name, and its partitions, count at once.
- **Test:** `no_default_check_or_comment_of_an_excluded_table_or_column_reaches_a_replica` in `postgres_source/lasting_exclusions.rs`.
- **Cost:** A dump of a replica's schema lacks those texts. Names, indexes, triggers, policies and the text of functions still reach replicas.
