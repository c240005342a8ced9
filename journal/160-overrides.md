# The source's own casts, overloads and names

- **Topic:** SQL

**Problem.** A replica refused a call that its source overloads, and a name that a view hides there. But it learned of them from a task that
looked once a second, and a session took them up a second later, between transactions. A migration that made `lower(varchar)` and wrote a row showed
that row under the built-in `lower`, which the source never did. Casts were not read at all, unless they led from an enum or an opaque type to a string.

## When they count

| Option | |
|---|---|
| Look more often | The gap shrinks and stays |
| Commit them when they are read | The stream may lag by minutes. A new one would be early, which is safe, but a dropped one would go too soon |
| Make every table wait, as for a migration | One new function would hold up all queries |
| Treat them as a change of schema, and hold both the old and the new while the stream passes it | Chosen |

An override only ever refuses, so the union of two readings is right anywhere between them, and nothing has to wait. The decoder's catalog holds them, so a
restart or a second decoder goes on from the same ones.

On a replica each statement reads an 8-byte digest from its own snapshot, and reads the overrides again if that is not its session's. A database
with no source skips this.

**Price.** The fingerprint that every commit waits for now covers the source's own functions, operators, casts and collations. Alone, on a busy machine, that part took
0.09 ms with no functions, 0.4 ms with 1,000 and 6.8 ms with 20,000. It also covers views, sequences and indexes, which we did not measure. The scans that ran once a second are gone.

## Which conversions are refused

`CREATE CAST` cannot replace a cast that is in `pg_cast`, but it can replace the conversion through text that PostgreSQL falls back on, as from `int` to `text`.
`||` and casts of arrays use it too. All of these pass through one function of the binder, which now asks.

Refusing every conversion of a type that has an implicit cast would be simplest. But object mappers ask for `CREATE CAST (varchar AS some_enum) WITH INOUT AS IMPLICIT`,
and then no `varchar` could be compared. No built-in function comes within reach that way, only overloads, so such a cast widens what an overload could take and no more.

An enum with a cast of its own used to be opaque. Now it stays an enum, and only the cast is refused.

## Found on the way

- `'x'::mood` passed over a domain of that name, earlier on the search path. It is refused.
- A renamed collation was not noticed until something else changed. If another then took its name, columns were sorted by that one. Collations now carry their oids.
- A `regclass` in `VALUES`, `ARRAY` or `lag` is refused. Showing its name there would have made it text, which compares differently. A type of its own is the real mend, and
  touches every match on types.

**Left as it is.** A new default such as `search_path` still takes seconds to reach new sessions. A session of the source's that logged in just before the
change sees the same: later commits under the old default.
