# Some statements that PostgreSQL rejects, such as `1 < 2 < true`, are answered

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An earlier model-run comparison with PostgreSQL.
- **How it showed:** About 35 statements of its regression scripts.
- **Cause:** The parser and the binders accept more than PostgreSQL does.
- **Fix:** Checks for the statements whose text was kept: chained comparisons, a set in `CASE` or `COALESCE`, a second `LIMIT`, `OFFSET` or `WITH` after parentheses, a string as an alias, and letters after a number. The rest of the 35 were never written down, so 55 of the scripts were run again, with empty tables: of 446 queries that a source of 18 rejects as invalid, 14 were still answered. Eight of those have checks now, on recursion, `WITHIN GROUP`, windows and subscripts.
- **What is left:** Four group by an `aclitem[]`, and two give a variadic function's arguments by name. A replica also accepts grouping by a replica identity, and a name that only an excluded column makes ambiguous. No valid query is hurt.
- **Test:** `what_the_source_rejects_is_not_answered`.
- **Cost:** `SELECT 1x` is an error behind PostgreSQL 14 too, which accepts it.
