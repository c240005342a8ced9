# A million random queries

- **Topic:** Testing

`make differential` at `9e84e1cc`, fully optimised, behind PostgreSQL 15: seeds 960000 to 960179, in slices of five, with two sessions. Each seed asks 2,000 queries
in each of [the three databases](121-random-queries.md). It took an hour, on a machine with about eight times more work than cores.

| Seeds | Build | Asked | The source answered | Refused | Internal error, or no answer | Wrong |
|---|---|--:|--:|--:|--:|--:|
| All 180 | `9e84e1cc` | 1,080,000 | 1,035,104 | 6.3% | 4 | 2 |
| 960000 to 960004, the two plain databases | `f6fbb40` | 20,000 | 19,053 | 6.5% | 0 | 0 |
| | `9e84e1cc` | 20,000 | 19,053 | 6.4% | 0 | 0 |
| The same, the rough one | `f6fbb40` | 10,000 | 9,586 | 8.6% | 0 | 655 |
| | `9e84e1cc` | 10,000 | 9,586 | 7.4% | 0 | 0 |

So the run was not clean. All but the last came from the rough schedule:

| Seeds | What | Bug |
|---|---|---|
| 960124, 960125 | An equal interval, in the other table's spelling | [`USING` and a hidden precision](bugs/join-using-ignores-a-hidden-precision.md) |
| 960051, 960115, 960157 | No answer in two minutes | [Peers computed their frame again](bugs/peers-compute-their-frame-again.md) |
| 960110 | `XX000` | [A window partitioned by a constant](bugs/window-over-a-constant-fails.md) |

Each of these seeds but 960125 was run again with the fixes, and passed. The million has not been.

## What it does not ask

Its queries are short, and seldom have a series under a `LIMIT`. Three small generators, which are not kept, asked for chains of up to 13 subqueries, for limits over rows that have
an order of their own, and for keys that fail. With reading, they found [a wrong answer](bugs/series-loses-its-order-beside-a-subquery.md), [a refusal](bugs/lateral-with-only-inner-references-is-refused.md)
and [a lost guard](bugs/fourth-lateral-loses-its-guard.md) that the million did not.
