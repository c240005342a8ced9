# PostgreSQL's regression scripts, with their tables

- **Topic:** Testing

*Changes to code or to the manual that this entry describes are at `706dbbda`, and [were taken back](440-the-fourth-stage.md). Its fixes are back since.*

**The question.** [235](235-versions-and-encodings.md) ran only those queries of the scripts that name no table. Do the others get the source's answers, and does the default front end follow the scripts' DDL?

**The method.** About a hundred scripts from the branch of 18 ran on a source of 18, with a replica behind it and no flag. Each query outside a transaction ran on both, after `wait_for_lsn`, unless it was volatile or named a temporary table.
After each script its new tables were compared whole. Rows were compared as multisets. Scripts on rights, foreign data and subscriptions were left out, as were other versions.

**No table differed, and no node ended.** About 6,500 answers were the same. Some 4,000 were refused, mostly for types and functions that replicas lack. Those that differed:

| Kind | Verdict |
|---|---|
| Full joins, a lateral subquery, a wide `tsvector`, a `NOT NULL` that is not valid | The replica has the scripts' expected output. The server lacked those fixes, and crashed on three other statements ([310](310-full-joins-and-a-second-reading.md)) |
| Window functions over ties | The order is not defined |
| An index, constraint, rule or type, read from the catalog just after it was made | The mirror may be seconds late, as the manual says |
| A sequence's `log_cnt`, and the text of two `BEGIN ATOMIC` functions that write | Not looked into |
| An aggregate whose moving form is made to disagree with its plain form | Replicas use the plain form |
| About 35 statements that PostgreSQL rejects, such as `SELECT 123abc` or a set-returning function in `CASE` | Replicas answer them |

**Mended.** A view with a frame of an interval could not be read at all: the source prints `'7 days'::interval PRECEDING`, which the parser took for a mistake. `lcm` of the least integer and 0 overflowed.
Eight clauses that the parser lacks, and system columns, are now refused by name.

**Left.** Some hundreds of statements fail with an error that blames the statement: dates and times in forms other than ISO 8601, loose templates for `to_timestamp`, SQL/JSON's clauses, and overloads that replicas lack.

## Two profiles that led to no change

- **The first copy with UUID keys and three indexes** (91 MB/s). For 3.3 million rows the replica spent 8.5 s staging, 6.9 on runs, 8.6 folding and 8.1 merging runs, with no function over 6%.
  Runs are made twice, since the fold replaces every segment, and the fold begins only at the next flush. Reading the table alone already takes longer than the target allows.
- **The application's join of a million orders** (5.5 times the standby's speed). Over 40% of its time is cache misses in the join: the slot, the chain, the key and the text. A flag in place of the chain's load would save about a tenth, and the target needs a half.
