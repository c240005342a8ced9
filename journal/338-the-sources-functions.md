# The source's functions

- **Topic:** SQL

## The problem

No function of the source's ran on a replica, not even one line of SQL. In a trial of 511 queries from real projects that was 19 of the 59
refusals, and it also ruled out every view and row security policy that calls one. Those schemas had 42 functions in SQL and 76 in PL/pgSQL.

## Where a definition lives

| Option | Why not, or why |
|---|---|
| Whole, in the overrides | The simplest for the binder, and no query would ever wait. But the overrides are one row, which is written again at each change of any of them. A few thousand bodies would not fit in it |
| From the mirror's `pg_proc` alone | Nothing marks the mirror as late after `CREATE OR REPLACE`, so a later commit could be read through an earlier body |
| **A digest in the overrides, the text in the mirror** | As for views. The digest covers the row's `xmin`, so `EXECUTE` changes in commit order too |

A function that returns a table's row does not carry that table's columns. The replica has them, at the right commit and without the excluded
ones, and so `ADD COLUMN` waits for no reading. Functions in C have only their `xmin` digested, since PostGIS alone has a thousand.

## How a call runs

Rewriting every call as a subquery was the first idea. It cannot do recursion or PL/pgSQL, it evaluates a body for rows that a `CASE` would have
spared, and it would have been written once for each binder. So there are two ways, both in the scalar binder that the executors share:

- A body of one expression is inlined. If that fails for any reason, the call stays a call.
- Otherwise the call is a node, and evaluating it runs the body's statements: as one expression, as a short plan, or as a report.

A report within a report cannot go through admission or use a shared runtime. Its caller holds a place and blocks a thread, so a few such
queries would wait for each other for ever. It gets a new thread instead. A short statement may call functions too, with a budget of
steps, and starts again as a report when that is spent. That is sound only because nothing writes.

## What had to be thought of

- **Folding constants.** A report folds a call whose arguments are constants. Within a function every variable is a constant, so
  `CASE WHEN n < 2 THEN 1 ELSE f(n - 1) END` would recurse while it was being planned. Only the outermost statement folds, and within the budget.
- **Second tries.** A short plan that fails is run again as a report, and a report that fails on its data gets a second plan. In a recursion
  that is three times the work at each level. Below three levels there is no second try.
- **Cancelling.** A session clears its interrupt once a cancel has had its effect, so a loop on a report's thread could miss it. The calls
  have their own, which is raised when the report is dropped.
- **`WHEN OTHERS`** would turn a refusal into a wrong answer. A handler catches only the classes of errors that the source would have had too.
- **`VOLATILE`** is the default, so most functions have it for no reason. One whose text names nothing volatile is treated as stable, and
  a statement remembers its results.
- **Variables** are marked in the spans of the body's own tree. A list of names in the context would also have been seen by the views and
  policies beneath the statement.

## What an outside check found

Of 191 forms beside PostgreSQL 18, 11 differed. Three were silent. A handler caught an error from a row of a `FOR` that the source
never came to, and one from a form of date that only the source reads. And domains' constraints were not checked, which the first version
had merely documented. A definition now carries them. Its digest does not, since nothing tells the poller of `ALTER DOMAIN`, so a new
constraint counts a moment late, and in a kept plan only once that is made again.
