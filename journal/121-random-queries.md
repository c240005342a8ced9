# Random queries on a source and its replica

- **Topic:** Testing

## The problem

A report must give the source's answer or an error. Our scripts held the cases that we had thought of, and an earlier trial of 11,095 random
queries had found no wrong answer, so we took the engine to be sound and expected faults in the new types. It was the other way round.

## The generator

| Choice | Instead of | Why |
|---|---|---|
| Our own, typed by [one file](../tools/differential/src/families.toml) | SQLsmith or SQLancer (not tried) | They look for crashes, or compare a server with itself. We need queries with one right answer, over our types |
| A real source, decoder and replica | Our own primary | Domains, enums, collations and opaque types exist only there |
| Tables of 14 rows, with 12 values to a family | Large tables | Values meet, and eight cores ask 1,700 queries a second |
| The shortest failing queries are shown | A shrinker | Among thousands, one is always short |

Equal values may look different, and a group may show either. The generator knows which results are such a choice, never computes from
them, and [compares](../tools/differential/src/answers.rs) only those loosely. Before the new types existed it found 70 wrong answers in its first 2,000 queries.

Tables so small are read in one partition. So some of the long runs used a private build that split every scan in two, and drew the width, the
batch size (2, 5 or 4,096 rows) and the kind of join at random. That build is not kept, so `make differential` does not try parallel plans.

## What it found

In the types, one fault: `nullif` of a `cidr` is an `inet`. The others were inferences of DataFusion 56 that do not hold. Each is now
[hidden](../crates/query/src/engine/orderings.rs) or [erased](../crates/query/src/dependencies.rs), which we chose over keeping a fork.

| DataFusion believed | So |
|---|---|
| A join's rows are sorted by one side's order and then the other's | `count(DISTINCT id)` gave 9 for 5 |
| A column that is unique beneath a join determines the other keys of a group above it | A key was dropped, and groups merged |
| A running `max` has its NULLs last | ORDER BY was skipped |
| Any window can run backwards | A running sum of floats gave 0 for 1. The generator showed only errors from `bool_and`; we reasoned from those to the sum |
| An aggregate with FILTER may be answered from an inner aggregate's statistics | Internal errors |

PostgreSQL's own regression queries found one more, ours: an aggregate belongs to the outer query also when only a subquery in it names that query's column.

## When the oracle is wrong

Five kinds of difference were PostgreSQL's faults. The generator steps around the first four, and says so where it does.

- It skips sorting by a key of grouping sets that repeats another, or before version 18 one that seems constant.
- It merge-joins grouping sets as if they were sorted. With `enable_mergejoin = off` it agreed with us.
- It takes `x = ANY (array)` to be NULL whenever `x` is, and so turns an outer join into an inner one.
- It sorts a CASE that it has folded by the collation of the branch that is left.
- Version 15 loses rows when it runs a window again with another bound on `dense_rank`. With `MATERIALIZED` it agreed with us.

## Result

From new seeds, with both databases (C and UTC; en_US.UTF-8 and New York), and London and Lord Howe Island as the session's zone in half the rounds:

| | The source answered | Refused | Internal errors | Different |
|---|--:|--:|--:|--:|
| Behind PostgreSQL 15 and 18 | 1,257,150 | 8.8% | 6 | 1 |
| In split scans, behind 15 | 389,236 | 8.8% | 2 | 1 |

By reading, both differences are the source's: it folded a CASE, and then sorted an array by the remaining branch's collation, or gave two outputs of one key
different values. The generator does not yet step around those two forms. Most refusals are functions that we lack (`array_agg`, `to_jsonb`) and opaque types,
which it asks for on purpose.

[Journal 163](163-the-order-of-rows.md) has since confirmed both on the server, and mended what follows.

Two internal errors remained, each about once in 400,000 queries, so a long `make differential` could fail: "Expects PARTITION BY expression to be ordered", for a window
over a condition such as `f(x) = x`, and "LogicalBatch input batches must have the same schema". We guessed that a UNION caused the second, and mended that; it has another cause too.
One more run was lost when an answer filled the generator's memory. It now gives up on huge ones, and those seeds then gave 264,662 answers, none different, and one internal error.

TPC-H at scale 1, on four idle cores with 4 GB, as the geometric mean of the replica's processor time in three runs: 1.05, 1.03 and 1.03 times that of the build before types
and collations (Q7, Q13 and Q22 1.2; Q1 0.75). Under en_US.UTF-8 it takes 1.00, 1.01 and 1.03 times what it does under C, since it orders little text. Sorting
1.5 million comments takes 10.6 s of processor time there against 0.42 s, and a range over them 0.73 s against 0.026.

Queries that nobody here wrote, on a replica behind PostgreSQL 18, counting those that the source answers:

| | Same | Refused | Different |
|---|--:|--:|---|
| Its regression SELECTs, 17 relational files | 914 | 460 | 20: the aggregate above, 3 in a variance's last digits, and 16 that leave the order of rows open |
| The same, 32 files on types and functions | 1,452 | 3,124 | 9, all in the order of ties |
| A published set of exercises on Chinook | 126 | 0 | 13, all in the order of ties |
| pagila's views, and two reports | 7 | 3 | 0 |

The replica also answered 20 of the regression queries that PostgreSQL rejects, such as a recursive query inside an outer join.

## The rough schedule

The bugs that were found from outside lay where these queries never went. So beside the plain schedule, whose seeds are as they were, there is a rough one.
A fifth of its queries come from `traps.toml`, and its other forms turn up inside any expression. Tables and views are migrated every 250 queries.
One query in fifty reads a table of 13,000 rows whose values come in runs. In a query that guards all that can fail, an error that blames the data counts as wrong.

| Schedule | Seeds | Build | The source answered | Refused | Wrong |
|---|---|---|--:|--:|--:|
| Plain, PostgreSQL 18, `C` | 931000 to 931003 | `f6fbb40` | 7,646 | 9.4% | 0 |
| | The same | Now | 7,646 | 9.4% | 0 |
| | 931000 to 931026 | Now | 51,658 | 9.5% | 0 |
| Rough, PostgreSQL 15, English | 930002 to 930004 | `f6fbb40` | 5,760 | 9.3% | 414 |
| | The same | Now | 5,760 | 7.7% | 0 |
| | 930000 to 930018 | Now | 36,523 | 7.2% | 3 |

"Now" is the build that first had [guarded subqueries](bugs/guarded-expressions-fail.md). The three all have [a cast to `name`](bugs/cast-to-name-takes-the-c-collation.md).
These are 92,000 queries. The million that was wanted has not been run: on a crowded machine each run asked some thirty a second.
