# Tokens for search, ranges and BRIN

- **Topic:** Indexes

**The problem.** Replicas built GIN indexes only of `jsonb` and arrays. On 400,000 rows, a search by lexeme took 1,100 times as long as on a
standby, one by range 1,700 to 2,000 times, one by trigram 27 to 42 times, and one by BRIN 8 to 11 times. All were scans.

**The design.** No new kind of file. Each of these becomes tokens in the sorted runs that exist, and a probe becomes a tree of "at least k of these
ranges" (`Wanted`). AND and OR are its two extremes, and `%` lies between: a similarity of t needs a share t of the query's trigrams.
A run answers the tree by leaping along its lists of numbers (`probe/postings.rs`). The condition is asked of each row again.

| Choice | Rejected, by reasoning and not by measurement |
|---|---|
| One tree for all operators | The old probe: the rarest token and seven more. It has no OR within an AND, and worked out each row's tokens again to drop repeats |
| A range has a token for each end, under the class of its length in base 16 | One token, for the lower end. Base 16 would fetch up to sixteen rows for each match, and base 2 needs 64 seeks in each run |
| Trigrams that depend on no library: a doubtful character counts both as a letter and as a gap | The source's own classes. With another C library here, every row with an emoji would be a candidate for every probe |
| BRIN as a B-tree | Summaries of blocks. Our rows are in the order of their keys, and not of their arrival, so a summary of a time spans everything |

**What went wrong.**

- No index on `to_tsvector('english', …)` reached a replica at all. The decoder left out any expression with a constant of type `regconfig`.
- An index would have hidden an altered configuration: with no candidate, nothing is evaluated, and so nothing refused. Such an index is not built.
- Under ICU, the collation's locale says nothing of what PostgreSQL 18 takes for a letter. That is `datctype`, which may be `C`.
- `pg_trgm` holds a trigram beyond ASCII as three bytes of a checksum, so two may count as one. Ours did not, and could give another similarity for long texts.

**Not built.** `ORDER BY` a distance, geometry, and `@?` of `jsonb`.
