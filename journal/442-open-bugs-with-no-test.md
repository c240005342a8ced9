# Open bugs that have no test yet

Each was seen on real processes. The causes are by reading.

## What some fixes have left

- A `STABLE` call can fail falsely in `EXISTS (VALUES …)`, and in a subquery under an outer sorted `LIMIT`. So can a left-joined view's function in `FROM`, in a report.
- A condition that calls one of the source's functions is not applied before a grouping, where PostgreSQL does so.
- `SELECT … FROM set_config(…), t` is `0A000` if it is fetched with a row limit.
