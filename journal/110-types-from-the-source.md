# A column has the source's type, or none that we would compute with

- **Topic:** SQL

**The problem.** Every type that we did not know was carried as `text`, and so compared as text. `max()` of a numeric domain gave 9.50
for 100.00, and pagila's `rating <= 'PG-13'` counted 805 films for 595. Nothing failed, and `source check` was content.

**The choice.** The decoder reads `pg_type` for each column. What we understand gets its own `Type`, and all else is *opaque*: it
can be shown, tested for NULL and cast to text. [docs/types.md](../docs/types.md) has the rules.

| Question | Options | Chosen, and why |
|---|---|---|
| Where an enum's labels live | An `Arc` in `Type`; a table of types beside the tables; interned | Interned. `Type` is copied all over three crates, and a second table would have had to change in step with the first. Each definition is kept for the life of the process, which costs its size once for each `ALTER TYPE` |
| How an enum's value is stored | Its label; its place; its label's oid | The oid. A label in a key left rows that could not be deleted after a rename, and a place moves with `ADD VALUE BEFORE` |
| How enums, `citext`, `jsonb` and arrays compare | A comparison for each, in both evaluators; one sort key | A sort key of bytes. DataFusion then sorts, groups and joins them with no more code, and no planner mistakes a stored key's order for theirs |
| How `jsonb` is stored | A binary tree; the source's text | The text. The decoder does no work, and no depth of nesting can stop it. Each comparison parses the value again |

**Renaming a label.** The stream sends names, and we store oids. A row written just before a rename arrives under a name that the
catalog no longer has, so the decoder reads rows with the labels of every reading that it holds. That is sound only if no name has
passed from one label to another; then the table is copied. We added and renamed labels 60 times, 0.4 s apart, under three writers:
19,698 rows and a table keyed by the enum matched the source's, with no copy.

The check can be fooled by a chain of renames among *new* labels, or one that passes a name on and then away again, if it and the
rows in between all fall between two readings of the catalog. We know of no way to see that from the catalog.

**What we had wrong.** "Show it, test it for NULL, cast it to text" sounded safe for any type. Each part has an exception:

- A composite value `(,)` *is* NULL, and `(1,)` is neither NULL nor NOT NULL.
- `xml` is printed without its declaration and cast with it. `inet` is printed without `/32` and cast with it.
- A `tstzrange` prints in the session's zone, and a `regclass` by the session's search path.
- `citext` is compared as plain text, with no error, when its schema is not in the search path.
- A generated `timestamp(0)` column that a replica computes was not rounded, since our types carry no such precision. It is now refused.

**How we checked.** We ran the statements of 16 of PostgreSQL's own regression files for types on a source, and each query on both
sides. Of 851 that both answered, 843 gave the same rows and columns. Two gave another value: `interval(0) '…'`, whose precision the parser drops. It is now refused.
Six differed only in a column's name or type. The queries that we refused mostly call functions that we lack.
