# Names with two meanings, and loops that wait

- **Topic:** SQL

**The rule.** A replica answers as a new connection to the source would. A name that may mean two things is refused.

## A call that may be a cast

`code('long')` [is a cast](bugs/call-by-a-domains-name-is-not-taken-for-a-cast.md) if a domain has that name. A replica must know of the type from its commit.

| Option | Verdict |
|---|---|
| A flag in the function's digest | With the physical WAL, functions are read again only when one may have changed. A later `CREATE DOMAIN` would go unseen |
| Ask the mirror | Every call with a quoted literal would wait for it after each migration |
| **List the types' names among the namesakes** | Chosen. Both front ends derive those from the catalog's rows, in commit order. They go under an empty schema, so no stored form changes |

## A variable's type

The source looks a declared name up once in a session. To refuse whenever two schemas of the path have the name would hit a schema for each tenant, with `public`
as their template. So the name is refused only if [the role decides](bugs/variable-changes-its-domain-at-set-role.md): the current role finds another type than the login would
with every schema open. The same function gives the name its schema, so the three lookups after it cannot disagree.

## A loop that waits for a row

The plan was to refuse a read after `pg_sleep`. That was a wrong guess: a function could never call `pg_sleep`, so only [a loop that spins](bugs/volatile-function-never-sees-a-later-commit.md) was left.

| Option | Verdict |
|---|---|
| Refuse after so many turns that read a table | A long walk of a list is no wait |
| Refuse turns that repeat a query with the same values | It misses a `STABLE` helper, whose result is remembered, and costs a hash for each query |
| **Refuse a turn that changes no variable** | Chosen. Only a commit, the clock or chance can end such a loop |
