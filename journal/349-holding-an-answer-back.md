# Holding an answer back until its first plan cannot fail

- **Topic:** SQL

**Problem.** A report that fails on its data gets a second plan, in which a failure counts only where it is read. That could happen only
until a row had been sent, which was after about a thousand. So the same query [was answered or failed](bugs/subquery-fails-for-a-row-that-is-dropped.md)
by the length of its answer.

**The rule now** (`query/src/engine/held_rows.rs`). No row of a first plan with a join or a union is sent while the second plan might still be needed.

| Option | Why not, or why |
|---|---|
| Always run the second plan, if there is one | Any `avg` or function call in a joined subquery gives a query one. It computes such columns twice, and hides them from the planner |
| Change plans at the thousandth row | An answer of 5,000 rows over a large grouped subquery would do all its work twice |
| Spool the whole answer to disk | An export would send nothing until its end, and an endless query under a cursor never |
| **Hold up to 8 MB, counted by the pool; past that, begin again on the second plan** | Chosen. A query that ends in a sort or a group has met all its joins' rows before its first, and is not held at all |

None of these was timed: the choice is by reasoning. A cursor that wants its first rows alone changes plans as soon as it has them.
If the second plan is then refused or runs out of memory, the first runs again unheld, so nothing that was answered before is lost.

## Not done: a key that fails

A value that is a key of a sort, a group or a join still fails at once. The rule that would mend it is not another case in the second plan, but a third
plan: run the correlated subquery as PostgreSQL does, once for each outer row that reads it, as a nested statement like a call of
[a source's function](338-the-sources-functions.md). It is exact by construction. It costs a statement for each row, so a large query that really fails at its last row would
run for hours, unless the third plan has a budget of rows after which the first error stands. That has [since been built](420-a-third-plan.md).
