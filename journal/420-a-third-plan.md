# A third plan, and three differences that stay

- **Topic:** SQL

*Changes to code or to the manual that this entry describes are at `706dbbda`, and [were taken back](440-the-fourth-stage.md). Its fixes are back since.*

**Problem.** A key of a sort, a group or a join within a correlated subquery [failed for outer rows that the query drops](bugs/subquery-fails-for-a-row-that-is-dropped.md), in the second plan too.

| Option | Why not, or why |
|---|---|
| Run the whole query by row, with a larger budget | That executor lacks many forms, and takes no table that must be searched |
| Run the subquery's text as a function's statement | Its outer names, `WITH` queries and views' owners would have to be carried along |
| **Bind the query again, and keep each subquery's own plan, with placeholders for its outer columns** | Chosen. All kinds of subquery pass through one function of the binder. The call is an expression that can fail, which the first two plans know how to put off |

None was timed. Each run takes a thread and a pass of the optimiser, and may scan a table. So a statement gets 1,000, and then its first error stands. A query that really fails pays for those too.

`LATERAL` gives rows and not a value. They could come as an array, but the second plan raises a failure of an array as soon as that is unnested, so little would be gained. It was not built.

**A mistake.** The first version never ended a report, since moving the read of a batch into its own function lost the loop's only exit. Every test of a report showed it.

## Looked at, and left

- **`iv::text = '1 day'` over `PARTITION BY iv`.** With `1 day` and `24 hours` in the table, PostgreSQL 18 moves the condition beneath the window and counts one row. A replica counts two, as the query is written. The manual says so.
- **A statement that was parsed before a new table hid its own.** PostgreSQL reads the old table until something has it plan again, and a replica the new one at once. The manual says so. It was not tried again.
- **`ROLLUP (1, 2)` of one column twice** (353) did not show again. Of 210 listed forms and 776 random ones behind PostgreSQL 18, none differed. The query that had differed was not kept.
