# Right or refused, tried by hand

- **Topic:** SQL

Some 170 queries and 30 prepared statements, written for places that the random generator does not reach, were put to PostgreSQL 15 and its replica. Reads by key
of a dozen types of key, shared plans across zones, and 20 binary parameters gave no wrong answer. These did not hold:

| Found | Now |
|---|---|
| A prepared `at >= '2024-01-01'` counted 3 rows for 2 after `SET TIME ZONE` | Refused |
| With `search_path = tenant, public`, a view or an unreplicated table in `tenant` was passed over, and the table of that name in `public` was read | Refused. The decoder lists such namesakes beside the settings, for one more scan of `pg_class` a second |
| After `ADD VALUE`, every prepared statement that took or gave the enum failed for good | It is planned again at each Bind |
| A `name` column cast to text, and `current_user`, compared under the database's collation and not `C` | Mended |
| `::name` did not cut to 63 bytes; `(-1)::oid` was -1; `-(2147483648)` was a `bigint` | Mended, refused, mended |
| Sums, averages and variances of floats overflowed to `Infinity` | `22003`, for one more sum beside each |
| `bytea_output = escape` on the source refused every query | It is followed |
| A function of the source's that overloads a built-in one was not seen | Refused. By name alone, one extension's `=` would refuse every query, so the decoder lists the types of the arguments too, once a second: about 25 ms with 20,000 functions, on a busy machine |
| A prepared literal label meant another label once its name had passed on | Refused, for the same reason as the prepared time |
| A `regclass` inside `coalesce` or `CASE` showed as a number | Mended, or refused if mixed with numbers |
| `sum(real)` was added up as `float8` | It is rounded at every step |

For the prepared time, we could have kept the zone of the first plan. But PostgreSQL reads the literal again whenever it plans again, which an `ANALYZE` is enough
to cause. Either answer would sometimes differ, so we give neither, and only when the two differ.

**A wrong guess.** A `timestamp` key searched by a `timestamptz` in the hour that the clocks skip gave two rows here and one there. With its index turned off
PostgreSQL gives two as well.

**Still different.** The digits of PostgreSQL's float sums depend on the
order of its heap, as does which of two equal values stands for a group. A subquery's order is lost through a join ([journal 163](163-the-order-of-rows.md) takes these up). A `regclass` in `VALUES` or `lag` shows as a number.
