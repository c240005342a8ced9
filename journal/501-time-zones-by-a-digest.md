# The source confirms its time zones by a digest

- **Topic:** Behind PostgreSQL

## The problem

A decoder [asks the source](116-the-sources-time-zones.md) for each zone's offset at some 2,000 times, at each start and once a day. That was the dearest
statement of a start by far: with one empty table, 1.1 s of the source's 2.8 s of processor time, and the next took 0.12 s (`pg_stat_statements`, PostgreSQL 15).
The first guess was that `pg_timezone_names` was to blame. It takes 0.03 to 0.1 s. The rest goes on making, sorting and comparing 1.2 million rows.

## Options

All 600 zones at the regular times, through psql on a busy machine, one run each.

| Option | Seconds | |
|---|--:|---|
| Rows, a window and a recursive halving | 2.77 | As it was |
| Cast one array of times, and `hash_array_extended` | 0.17 | We would have to imitate PostgreSQL's hash |
| **Cast one array, and `sha256(array_send(…))`** | 0.24 | [Built](../crates/postgres/src/catalog/zones.rs) |
| Ask at fewer times | | It could miss a change that was found before |
| Return every answer | | 10 MB at each start |

The decoder computes the digest for each edition of the rules that it has. If one matches, the source would have given the same answer to every question, so
the history is the same too. If none does, the same statement traces the zone as before, with no further round trip. Traced in the old way and in the new,
all 600 histories were equal.

A source whose rules differ from both editions still pays for each zone that differs.

## What it gained

`794afb5a` and `85401dc6` in turn, three times each, with one empty table on PostgreSQL 15 and a busy machine, from a decoder's start until five seconds after its replica answered.

| | Before | After |
|---|---|---|
| The zones' statements, s | 2.32, 2.22, 1.94 | 0.38, 0.37, 0.35 |
| All the source's processor time, s | 4.68, 4.27, 4.29 | 2.98, 2.82, 2.93 |
| The decoder's, s | 0.63, 0.58, 0.57 | 0.63, 0.56, 0.59 |

What remains is spread over some 27 logins and many small readings of the catalog.
