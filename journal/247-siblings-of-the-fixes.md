# Trying the siblings of the fixes after 0.1.0

- **Topic:** Testing

**The problem.** Each bug report shows one form of a fault, and a fix tends to mend that form. So each fix was read
by someone who had not written it, and other forms were tried on real processes. Most of those forms were written from
the reports alone, before the fixes. PostgreSQL, or psql 18, was the oracle. The scripts are not in the repository; a finding that
was mended has a test there.

## What was tried, and what it found

| Fix | Tried | Found |
|---|---|---|
| Connecting | 331 strings and environments, with the server's log as the witness of port, user, database and TLS. Whole clusters on a socket, with a new password, and behind a pooler that drops every parameter | A `search_path` in the decoder's `PGOPTIONS` became the replicas' default. With `quote_all_identifiers`, the path did not read back. Both mended. 0.1.0 differed from psql in 164 ways; now 22 differ, by design |
| What is kept off | 27 ways to carry a row into another table, under four kinds of protection, through a restart and a fresh copy. 36 ways to add a harmless column of a user's type | A table that a given publication leaves out did not count: mended. An open job's `ALTER TYPE`: see below |
| Side connections | 35 s of silence behind a proxy. Each connection ended in turn; then 1,158 at random, beside migrations, jobs and transfers, with both front ends | Nothing. One sender throughout, and 2,288 sums were right |
| `source check` | Some 150 functions, catalogs and rights, each revoked in a database of its own | With any of 16 that only the mirror needs, such as `pg_get_viewdef`, the check passed and no view could be read. Three printed `GRANT`s named an overloaded function |
| Roles and grants | 192 statements as each of seven roles. 106 more on column grants, beside dropped, excluded and generated columns. Revocations, swapped names, restarts and lost disks | After the only decoder had lost its disk, a dropped role's login read every table. So did a login whose name PostgreSQL cuts to a role's. No statement showed a denied value |
| Defaults | Some 25 settings of the database, five of them in five other scopes too, and other databases' names | No wrong row |
| Meaning | 594 guards, fences, unions, names and literals behind 14, 15 and 19, and 72 under `LATIN1`. 1,834 random stacks of fences, limits and correlated subqueries | Fractions of a year behind 14, and `width_bucket` of numerics: mended. 0.1.0 differed in 237 of the first set behind 15; now 19 do, none by a wrong value |
| The bound on silence | Nine stories at the real five minutes: the source stopped, decoders paused or restarted, relays, lag, a stuck sender, a copy that waits | Nothing. Refusals began at 300 and 301 s, and only where they should |
| Restores | Lost positions after restarts, base backups, a fresh copy and a lost disk. Each replica's kept copy was read | By reading: three routine restarts could push out the one copy with a real loss. A misspelt `max_lag` passed. Both mended |
| Format 8 | Directories of 0.1.0, killed with two jobs open and five more times during the first start, behind each kind of source. The frozen layouts were compared with the present ones by a script. Deletes that carry rows, sealed and after a restart | Nothing |
| `freshet backup` | Views whose names have namesakes, or whose tables have gained columns. Both databases then took the same writes | Two views came back with another meaning, since their rows happened to agree. Mended |
| Types in the WAL | Edge values of 20 types behind 15 and 18, a refused column through each way of reading, and `ALTER TYPE` beside writes | Nothing |

## What is left

- An open job that adds a field of a protected row type to a composite type, and fills it, puts those rows in the spools
  of decoders and replicas. No query shows them, since the table is set aside at the commit.
- Some statements that PostgreSQL takes are syntax errors, and not `0A000`: `((SELECT 1) UNION (SELECT 1))` as a value,
  `TABLE t` in a subquery, and `E'\xc3\xb6'`. A vertical tab before a number is `22P02`.
- Some that it refuses are answered: `'+infinity'::date` before 16, an unused `WINDOW` that names a denied column, and
  `has_table_privilege` in a closed schema.

Not tried: a standby as the source, real poolers and managed services, and the package.

## Wrong guesses

- **PostgreSQL's own regression scripts** seemed the best source of differences between versions. Their 2,700 to 3,300
  queries that need no table gave no wrong value behind any version. In four of them the replica had the answer that
  the query calls for, and the source did not: `right(text, -2147483648)`, and conditions above a `FULL JOIN`.
- **Column grants** seemed the likeliest leak, since the fast path for reads by key judges names by the syntax tree.
  No spelling got past it. The leaks were in what nodes remember, and in what a login's name is.
- **Comparing answers once** passed the backup. Only writing to both databases afterwards showed that two views differed.
