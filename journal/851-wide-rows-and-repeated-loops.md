# Wide rows, and loops that repeat

- **Topic:** SQL

## The problem

[622](622-the-first-speed-work-measured.md) found two reads that took over 100 times a standby's time, with no event behind them. Thirty other forms of the two were then tried,
to find the rules. The figures are the server's processor time for a prepared query, in ms. Each is one run of a second, on a busy machine, with every answer compared with the standby's.

## Wide rows

A probe gave up at any key that might have a row of over 256 kB, since memory for that may have to be waited for. The list of such keys has 1,024 ranges, so with 2,000 wide rows most keys counted as wide.

| Option | Why not, or why |
|---|---|
| Read only the named columns, from a segment's columns | A version's key and stamp are in its row page, and RocksDB has only whole rows. Not built |
| Wait for memory before the run, for the table's widest row | One row of 100 MB would have all the table's readers take turns. Not built |
| **Claim for the row at hand, if there is room at once** | It is the queue in which other readers wait, so the budget holds. With no room the run gives up, as before |

A row is then kept without the columns that the statement does not name, or ten wide ones would use up a run's 2 MB. A report's read by an index does the same, and claims what it holds beyond 2 MB.

| | Before | After | A standby |
|---|--:|--:|--:|
| A sum over ten rows, by an index | 69 | 0.22 | 0.10 |
| The length of their wide column | 213 | 0.13 | 0.18 |
| A range of 1,000 rows | 121 | 2.3 | 1.5 |
| The first 20 in an index's order | 100 | 0.11 | 0.05 |
| A join by key | 11.8 | 0.29 | 0.42 |
| A form that is a report anyway | 84 | 4.0 | 0.08 |

A wide row is still decompressed whole, even if only a number in it is wanted.

## Loops that repeat

With [series by row](850-more-of-a-page-by-row.md), a join was quick only if an index took the series' value. Otherwise the inner loop read the same rows for each value, used up its budget, and became a report.

| Option | Why not, or why |
|---|---|
| A hash join that the planner chooses | It needs estimates before the values are known, and a hash for each type that agrees with its equality. Not built |
| Keep the rows at the loop's first pass, whatever comes | A loop that a `LIMIT` or an `EXISTS` ends early may have far more rows than it reads. Not built |
| **Keep them once a pass has gone to its end, and bisect them by the join's equalities** | It never reads more than the plain loop would have |

| | Series by row | And kept rows | A standby |
|---|--:|--:|--:|
| 28 days, by `date_trunc` | 0.88 | 0.26 | 0.15 |
| 730 days and ten rows | 12.4 | 1.1 | 0.52 |
| 365 days and a grouped subquery of 1,700 rows | 95 | 11.6 | 4.4 |

A statement that calls the source's functions keeps no rows, since a key would be computed for rows that an earlier condition drops.
