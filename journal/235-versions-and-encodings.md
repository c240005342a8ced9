# Versions and encodings

- **Topic:** SQL

**Problem.** Functions were written after PostgreSQL 15 and UTF-8. Three answers were found to differ elsewhere, so there would be more.

**The search.** Real servers 14.23, 15.18, 16.16, 17.12, 18.7 and 19.0 each had a replica at `1c593c10`, and both were asked the same.

| Source of queries | Queries for each version | Wrong answers that it showed |
|---|--:|---|
| The `SELECT`s of 43 regression scripts, from all six versions | 6,286 | `width_bucket` of numerics before 16 |
| Random calls of functions of numbers, times, text and JSON | 8,585 | Fractions in intervals and `of` in templates, behind 14. `width_bucket` of floats. `corr` and `regr_r2`, behind 19. A vertical tab in a JSON path |
| The release notes of 16 to 19, and the source of `width_bucket`, the regression aggregates and the scanner | | `E'\v'` from 17. The rounded quotient of `width_bucket` before 18. Equal values at the start of a regression, in 19 |

We had expected the regression scripts to find most. They found little, since they hold few inputs that lie on an edge, and test a new behaviour only where it was a bug.
They did show errors that blamed the data where a later version answers. A `jsonb` null now casts to NULL from 18, and `width_bucket` takes NaN from 19. `'1_000'::int` and an interval times infinity are refused.

**Left as it is.** PostgreSQL's own bugs are not copied: intervals that wrap around in 14, `right(text, -2147483648)` in older minor versions, and grouping sets under `HAVING` or `DISTINCT ON` before 18.
A replica also answers some queries that its source rejects, such as `regexp_count` behind 14.

**`E'\v'`.** The parser knows no session, and trees are shared. A marker in the tree would have had to be understood by all that reads a string, `SET` and `COPY` included.
So the text is rewritten before it is parsed, at the two places where a client's text arrives. The first try read the version from the last statement's context, which a session's first statement lacks.

**Encodings.** Beside what [was known](../docs/locales.md), three things go by bytes: the order of a `jsonb`'s keys, where a name is cut, and ranges and numeric escapes in regular expressions.
Keys stay in the order of UTF-8 while a document is worked on, and are sorted once on the way out, which costs nothing under UTF-8. In an encoding of one byte for each character, lengths are known without its table,
so only keys of one length that first differ in two letters beyond ASCII are refused. Tables for every encoding would lift that, and were not thought worth a dependency.
