# Fences

- **Topic:** SQL

**Problem.** People keep a cast from bad rows with `MATERIALIZED`, `OFFSET 0` or `EXCEPT`, because PostgreSQL moves no condition past those. [We did](bugs/condition-passes-a-fence.md).

| Option | Verdict |
|---|---|
| A limit of 2^48, as for a `security_barrier` view | It gathers all rows in one thread, makes a `WITH` query be kept in full, and keeps `id = 7` from the scan. Not built |
| Columns that pass for volatile | The binder would then refuse such a query inside a correlated subquery, as it does `random()`. Not built |
| A filter that lets all pass, known to the rule that moves conditions, and removed once joins are ordered | Chosen (`query/src/functions/fence.rs`) |

The binder already looks through filters nearly everywhere, and the plan that runs has no trace of one. A condition that cannot fail still passes, so a `WITH` query that is used twice is narrowed by key as before.

Whether a condition can fail is not enough. `n > 5` cannot, but if `n` is `answer::int` it takes that cast along as it moves down. So the columns that it names must be harmless all the way down, too.

**Wrong guess.** That a window needs no fence, since DataFusion moves no condition past one. It first removes a window that nothing reads. PostgreSQL decides before it does that.
`DISTINCT ON`, `WITH TIES` and a correlated `LIMIT` need one as well: here they are filters, which an outer condition was merged with.

**Cost.** A condition that may fail, which is nearly any with a function, no longer narrows a `WITH` query that is used twice. Nor does it in PostgreSQL. Not timed.
