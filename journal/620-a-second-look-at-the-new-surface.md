# A second look at the record of statements, the new forms, waits and the mirror

- **Topic:** Operation

Eight changes were tried on real processes, beside PostgreSQL 15 and 18, in an independent model-run test. Each trial was aimed by their code.

| Tried | Found |
|---|---|
| 28 statements with marked constants, read as five kinds of login, over HTTP and in the log | No text or value reached another role or HTTP. The log has the values that an error's message quotes, as the manual says. [The count of reports told of hidden rows](bugs/count-of-reports-tells-of-hidden-rows.md), and [`EXPLAIN ANALYZE` still does](bugs/explain-analyze-tells-of-a-views-hidden-rows.md) |
| 13 queries of monitors, as two roles | [Three placeholders](bugs/three-answers-for-monitors-are-placeholders.md) |
| 1,018 comparisons of forms, and of floats under four values of `extra_float_digits` | [An index missed rows](bugs/index-of-a-floats-text-misses-rows.md). See also below |
| 14 reads of an imported snapshot, after grants, policies and a view had changed | Each went by the present rights |
| An upgrade from `794afb5a` with 15 logins | Only the two whose `VALID UNTIL` had passed were locked out, as the changelog says |
| A certificate under a P-384 authority, two replacements and a broken key, with channel binding | Each login verified. Which certificate it was shown was not checked |
| 10 login triggers, and a rename of one that denies | No login passed that the source denied |
| 1,213 waits beside DDL, asynchronous commits and a killed decoder, and then a restore amid waits | None passed early |
| 58 rounds of random migrations on 150 and 300 tables, 19 with a killed decoder, each followed by 17 catalog queries under an empty `search_path` | No difference. With 300 tables, up to 2,295 objects were patched |

## Smaller differences, which are left

- `<@ ANY` of ranges takes a value that only casts to their bounds, as `2` for `numrange`. PostgreSQL has no such operator.
- `indkey = '1'` and `'10.1'::cidr` are `22P02`, where the source answers.
- A float constant in a printed definition has all its digits, whatever the setting.
- A cast to `varchar(3)[]` is described with no modifier.
- `pg_get_indexdef` of a TOAST table's index is NULL.
- If an `E'…'` string goes on in a later line, and has `\'` there, the statement is a syntax error, and its shape keeps the words after that.

## A choice

An index that prints a float could have been kept, and passed over by sessions that round. A function may print one anywhere in its body, so those sessions
would have lost every index that calls a function. It is treated as one that prints an interval is.
