# Numerics of any size

- **Topic:** SQL

**The problem.** A numeric was 38 digits in 128 bits. `UPDATE x SET v = (v / 3) * (v / 7)` on the source makes 40, and that one value
stopped replication. A key with no declared scale was carried as text, so `max(id)` of 9 and 10 was 9.

**Values.** A value that fits keeps the old form, and any other is its printed text. Each operation is tried in 128 bits, and
repeated with `num-bigint` if that overflows. We did not take `bigdecimal`: PostgreSQL's rules for a result's scale are most of the
work, and would have been ours to write either way. The 256-bit arithmetic is gone.

**Keys.** A sign and an exponent in four bytes, and then the significant digits, 18 to a word. So `1.5` and `1.50` have one key, and
a usual key takes 12 bytes where it took 16. Reports compare by the same bytes, so a literal in a filter is already a bound of a key range.

**In Arrow.** The old form was 17 fixed bytes. Keeping it for declared precisions, beside a variable one for the rest, would have made
every `numeric(12,2)` in an expression a conversion. So all numerics are variable bytes, usually 10 and an offset.

Processor time for a query over a million cached rows of `numeric(12,2)`, in ms. Each figure is the mean of ten queries, taken two or more times
on a busy machine, so only large differences mean anything:

| | Before | At first | Now |
|---|--:|--:|--:|
| `sum(q), sum(p * (1 - d)), avg(p)` in four groups | 220 to 248 | 296 | 172 to 178 |
| Three comparisons with constants | 56 to 67 | 61 to 68 | 58 to 62 |
| `sum(p), max(p)` | 82 to 90 | 27 to 29 | 26 to 30 |
| `GROUP BY p`, a million groups | 289 to 358 | 394 to 411 | 560 to 639 |

Arithmetic was at first a third slower. It then stopped copying its operands, and checking for overflow a product of two 64-bit numbers.
Grouping by a numeric with very many groups is slower, by between a fifth and twice from run to run, with no change to that code in between.
The time is in DataFusion's table of groups, and we have not mended it.
