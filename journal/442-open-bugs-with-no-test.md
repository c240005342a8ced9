# Open bugs that have no test yet

- **Topic:** Accounts

Each was seen on real processes. The causes are by reading.

## What some fixes have left

- A `STABLE` call can fail falsely in `EXISTS (VALUES …)`, and in a subquery under an outer sorted `LIMIT`. So can a left-joined view's function in `FROM`, in a report.
- A condition that calls one of the source's functions is not applied before a grouping, where PostgreSQL does so.
- `SELECT … FROM set_config(…), t` is `0A000` if it is fetched with a row limit.

## Older ones, seen beside those

- `pg_get_function_sqlbody` prints a needless schema before a table that has the name of a `WITH` query, in another statement of the body or as the target of a write.
- `trim(TRAILING FROM v, 'x')` is `42601`. The source answers.
- A type in a closed schema is `42704`, and not `42501`, among the parameters of `PREPARE` and the columns of `json_to_record`.

## Seen by tests of the last fixes

- A switchover to a server whose clock is 5 s behind costs a copy of all tables, behind a followed standby. [A fix](bugs/restored-primary-overwrites-its-standbys-wal.md) caused this: `is_in_order` compares two machines' commit times.
- When another host of the URL goes silent, waits stall once for 3 s (`rule_out` in `promotions.rs`). A fix caused this.
- With `pgoutput` and only a standby in the URL, a restart of that standby after `ALTER PUBLICATION … ADD TABLE` cost a copy.
- A prepared `= ANY('{payed}')` is `22P02` once that label is renamed.
- A clean stop took 16 s, on a loaded machine, to store the last rows of 150 tables that had just been set aside.
- `freshet backup` took 46 s of a core for 2,000 views. `pg_dump` of a replica fails with `--quote-all-identifiers` or beside a user mapping.
- While a job locks a table, unrelated DDL makes that table's views and SQL functions `55006` until the job ends.
- 1,200 clients that each asked for 77 MB of rows and read none took a primary with 256 MB to 336. Each is counted at 24 kB, and holds about 130: an unsent batch, and two pieces of its answer. A test would need gigabytes of sockets' buffers.

## Only by reading

- Before the first copy lists its tables, one that was made and renamed while no decoder ran is caught only by its key's name.

## Reported with no script

Searches of `432e4565` reported these, and only their names were kept. They have not been reproduced since.

- An idle source fills its archive. `CREATE INDEX` suffers beside the snapshot of a copy from a standby.
- Later DDL hides a load whose index was switched off.
- With `pgoutput`, or if the source is lost before their first reading, a dump has no sequences.
