# A stricter oracle

- **Topic:** Testing

## The problem

Millions of random queries had passed on `154e4b65`, and yet independent model-run tests found dozens of wrong answers in it. `tools/differential` took nearly any error
for a refusal, forgave an answer where the source had raised an error, and compared no column's name or type. It also never drew the kinds of query that were wrong.

## What it asks now

- An error must be `0A000`, a table that is not streaming, a stated limit, or one that depends on which rows an expression meets.
- Where a function or a constraint raises an error on the source, a replica must not answer.
- Columns must have the source's names and types. An opaque type may be described as `text`, and a domain by its base type.
- The schedule `wrapped` respells drawn queries, and puts them in parentheses, subqueries, `WITH` and pages.
- Three *grids* ask every combination of a few lists: 32 types through 17 carriers, three calls with effects in 1,064 positions, and 15 ordered queries that spill in 32 MB.

Grids were chosen over more random forms since the lists are short. All their combinations take half a minute, and a failure is already the smallest query.
Spilling is forced by `--query-memory`, and not by a switch for tests, so the grid runs on old binaries too.

## What it finds on `154e4b65`

The lists were written by a model that knew the causes of these bugs, so this shows that the kinds are covered, and not that unknown bugs would be found.

| Part | Failures | Bugs among them |
|---|--:|---|
| Spills | 2 of 15 | `spilled-join-ignores-order-by` |
| Effects | 1,650 of 6,384 | `check-in-a-with-query-is-never-called`, `offset-skips-a-pages-guard` |
| Carriers | 175 of 5,824 | `returned-rows-lose-their-columns-collations`, `variable-loses-its-types-collation`, `percent-type-loses-its-columns-precision`, `function-does-not-cut-a-name-or-a-char`, `stale-replica-says-it-has-passed-a-position` |
| Wrapped, one seed | 423 of 3,132 | `recursion-in-parentheses-reads-the-table`, `parenthesised-join-does-not-see-the-table-before-it`, `rare-syntax-is-called-a-mistake` |

The last two counts include opaque types that were described as `text`, which the first version took for wrong.

## What it found that nobody knew

[Guards in `VALUES`, unions and windows](bugs/guard-in-values-or-a-limited-union-is-not-called.md), [returned names](bugs/returned-name-sorts-as-text.md), and
[four false errors](bugs/array-in-a-cube-is-called-a-mistake.md).

## What it still forgives

A replica gives `42P22` for a conflict of collations when it binds a query, and PostgreSQL when it first compares two such strings. So the source answers if no row gets
that far. That counts as an error which depends on the plan.

Under random rights it meets [an open bug](bugs/dropped-subquery-needs-a-grant.md), in 2 queries of the first seed. A `42501` is counted apart as that bug only if the
source's own plan does not read the table. Any other fails the run.

Parameters are not drawn.
