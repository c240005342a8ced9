# Random queries on a source and its replica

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

Tables so small are read in one partition. So half of the long runs used a private build that split every scan in two, and drew the width, the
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

Queries that nobody here wrote, on a replica behind PostgreSQL 18, counting those that the source answers:

| | Same | Refused | Different |
|---|--:|--:|---|
| Its regression SELECTs, 17 relational files | 914 | 460 | 20: the aggregate above, 3 in a variance's last digits, and 16 that leave the order of rows open |
| The same, 32 files on types and functions | 1,452 | 3,124 | 9, all in the order of ties |
| A published set of exercises on Chinook | 126 | 0 | 13, all in the order of ties |
| pagila's views, and two reports | 7 | 3 | 0 |

The replica also answered 20 of the regression queries that PostgreSQL rejects, such as a recursive query inside an outer join.
