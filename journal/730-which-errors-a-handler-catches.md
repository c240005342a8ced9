# A handler catches only an error that is marked as the source's

- **Topic:** SQL

A handler turns an error into an answer. So an error that only a replica has becomes a wrong answer, or through a policy a leak.
Until `d86555c7` a handler trusted most classes of error, unless their place was marked as in doubt. Each comparison with PostgreSQL found
more places: [a date](bugs/handler-catches-a-date-that-the-source-reads.md), base64, [a condition's order](bugs/handler-catches-a-row-that-the-source-skips.md).

There are two questions, and both are now answered by "no" unless there is a proof.

**Does PostgreSQL fail for these values?** The place that makes the error says so, with `SqlError::certain`. A reader of text is certain where
`rare_spellings` knows of no other reading. A new function's errors are not caught until somebody has compared them.

**Does PostgreSQL run that operation at all?** `crates/scalar/src/routines/certainty.rs` has the proofs.

| Option | Outcome |
|---|---|
| Doubt every error of a query that reads a table | It would refuse `SELECT value::int INTO n FROM settings WHERE key = k`, and the usual tenant functions |
| Mark errors where conditions are evaluated | Not built. Reports run conditions inside DataFusion, where an operation does not know its place, and a wrapper would hide conditions from indexes and joins |
| Copy PostgreSQL's order of conditions | Not built. It goes by costs and by the plan, so it cannot be exact |
| **After an error, count the query's rows, or compute its row-free parts alone** | Chosen. It serves both executors, and costs nothing until an error meets a handler |

The count shows that no condition fails, in the order that the replica takes. It does not see a view's columns, so a view is in doubt.
Of about 200 further calls beneath a handler, compared with PostgreSQL 18, two were still wrong: a vertical tab before a number, and `x::int > 0 OR true`. Both are now refused.
A later model-run test found that a missed operand is a leak too: `NOT EXISTS (SELECT FROM banned WHERE id = uid())` passed on an empty table, where the source fails to plan it and its handler denies.
So operands are sought in `ON`, in every kind of comparison, in calls of stable functions, and in views and policies four deep. Those of views and policies are parsed at each run beneath a handler.
A constant that fails and rests on no variable, such as `1 / 0`, is still computed only if a row needs it.
Calls more than three deep run nothing again, so only their plain expressions are trusted.
