# Open bugs that have no test yet

Each was seen on real processes. The causes are by reading.

## What some fixes have left

- A `STABLE` call can fail falsely in `EXISTS (VALUES …)`, and in a subquery under an outer sorted `LIMIT`. So can a left-joined view's function in `FROM`, in a report.
- A condition that calls one of the source's functions is not applied before a grouping, where PostgreSQL does so.
- `SELECT … FROM set_config(…), t` is `0A000` if it is fetched with a row limit.
- A function that has waited for a position past a `CREATE OR REPLACE FUNCTION` then called the old body. It was seen once, and not compared with a standby.

## Older ones, seen beside those

- `pg_get_function_sqlbody` prints a needless schema before a table that has the name of a `WITH` query, in another statement of the body or as the target of a write.
- `trim(TRAILING FROM v, 'x')` is `42601`. The source answers.
- A type in a closed schema is `42704`, and not `42501`, among the parameters of `PREPARE` and the columns of `json_to_record`.
- An unused `WINDOW`'s keys are never computed, so `ORDER BY 1 / (id - 1)` in one is answered where the source fails. So is an ungrouped column there.
