# What an index means on a replica

- **Topic:** Indexes

## The problem

The store keeps runs of byte strings, and knows nothing of types. A replica [knows the source's definitions](262-indexes-and-bounds.md).
Something must turn a row into bytes that compare as PostgreSQL's operators do, for every type, collation and expression. A mistake
here loses rows silently.

## One binder, so one meaning

An index's keys and predicate are bound by the binder of queries, and a query uses a part only if it has the very same expression.
Every condition is then asked of each row again. So an index has only to agree with our own evaluator, which the differential tool
already holds to PostgreSQL. Operator classes need no table: an unknown one can at worst match no query.

The alternative was an encoder for each operator class, as PostgreSQL has. It was not built. It would have been a second account of what
is equal, and the two would drift.

The evaluator wants a session's context, and entries are made on the store's threads. They get one that has no database and no user.
Giving all functions a smaller context was the cleaner way, but touches every one of them.

## What is encoded

| Question | Chosen | Instead of |
|---|---|---|
| Long values | The first 256 bytes and a checksum of all | A bare prefix. The next column would then be out of order among equal values, which is what `WHERE url = $1 ORDER BY at` needs |
| Collated text | Its sort key, cut after the letters' weights once those take 20 bytes | The whole key, which repeats the text's length for each level. Or a second index of plain bytes, with the collated one built on demand: the first ordered query after each start would be a report |
| Enums | The label's oid, for equality only | Its position. `ADD VALUE … BEFORE` would then rebuild the index, and queries would be slow meanwhile |
| `citext`, `jsonb`, arrays in a B-tree | Their key for equality | Their collated key. Outside collation `C` they therefore give no order |
| `jsonb` in GIN | Checksums of each path and scalar, for both classes, and of top-level names for `jsonb_ops` | PostgreSQL's `jsonb_ops`, whose separate keys and values are less selective |

None of the right-hand column was built or timed. Cut values are in no order among themselves, so the reader sorts those rows, as it
does ties on a column that the index lacks.

An index's id digests its expressions, its inputs' places and defaults, and each collation's definition with the key of a sample text.
An index that calls functions also has the release in its id, since a release may mend one.

Conversions to a named time zone are refused, although PostgreSQL calls them immutable. When the zone's rules change, its index goes
wrong, and ours would at another moment.

## What went wrong on the way

- Two expressions counted as the same whatever their operands' types. `a * b` of two `real`s and `a::float8 * b` have the same nodes, since
  that cast needs none. The comparison now includes the types.
- A bound on a `char` column was first trimmed like the column. But `c::text < 'a '` must find `'a'`. Bounds are now made into keys as the query would.

Both were found by reading, before any test ran.
