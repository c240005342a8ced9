# What the long runs found

- **Topic:** The store

Short runs of all three judges had passed. These are the long ones, on separate machines, before replicas had segments.

**200,400 seeds at `cf20e5e`: one failure.** In 11052180 two replicas that prefer each other returned to each other at the same moment. Each
saw the loop at once, but stayed in it for a second, because its decoder had failed within the last ten. A loop cannot start to work, so it
is now left at once. We had twice before made that coincidence rarer, with random delays, and never asked why it cost so much.

**1.17 million random queries at `4330798`: two differences.**

- Ours: `CUBE (k / 3, k / nullif(3, 0))`. PostgreSQL matches keys as they are written, and we matched them once their constants were folded.
  Keeping the written form through binding would touch every expression, so [a key that is written in two ways](../crates/query/src/bind/spelling.rs) is refused.
- PostgreSQL's: `DISTINCT ON` over a `ROLLUP` of one column under two names. Version 19 returns its rows unsorted, and one of them twice.

**An hour of random migrations, four times, at `4330798`: none reached its end.** Two died of a port that the machine had given to an outgoing
connection. The other two failed after half an hour and 50,000 commits, in the same way: a table was made and dropped while the decoder was
away, and a replica that was catching up said that it did not exist, at a commit at which it did.

We knew of that gap, and had judged that an error is no wrong answer. But this error gives a false reason, and the test is right to count it.

| Option | Why, or why not |
|---|---|
| Learn of the table from the stream | Only a published table is sent, and ours publishes a table once a reading has seen it |
| Find a trace in the catalog | There is none. The counter of oids has moved, but SQL cannot read it |
| Refuse every query until a reconnected decoder has caught up | Every table would pay for a name that does not exist |
| **Between two readings that differ, or that are far apart, an unknown name waits** | It is one more override, and only ever turns one error into another |

**Still open:** a table that comes and goes within one ordinary pause between readings, while nothing else changes; and a short-lived
table, view, cast or overload that would have changed the meaning of a name that we do know. An event trigger would see them all.

**Seeds 13022522, 13100050 and 13145090: the check was wrong.** A replica met a flipped bit in a segment seconds after the cluster had healed,
gave up its store as documented, and refused queries while it copied another. `freshness` excused no refusal, having been written when only
streams were found damaged so late. It now gives ten seconds to a replica that names its own flipped segment. Answering from the damaged store meanwhile was not tried.

**A million more queries,** with segments, kernels and the new functions, behind 15 and 19: of 1,033,876 none differed, 7.8% were refused, and one
met an internal error of DataFusion's (a subquery within a subquery, in the condition of a `FULL JOIN`). By hand, a reader then found that `+k` and `k`
were taken for one key, and the walk of all types that an `oidvector` had come to sort as an array. Both are refused now.

## After the mends

- **200,200 new seeds,** from 14000000, passed with the check as it now is.
- **Random migrations, 25 minutes,** with one decoder and with two, behind 15 and 19: 133,000 commits, 173,000 answers and 1,823 faults. No answer was
  wrong, no statement on the source failed, and the longest wait for our locks was 76 ms. **One of the four runs failed all the same:** behind 15, with two
  decoders, all tables were copied a second time. That server's sender kept failing with "unexpected table_index_fetch_tuple call during logical
  decoding", which is the likely cause; we did not trace it. No run has yet lasted the hour, and the two earlier failures came only after half of one.
- **An outsider's record,** on ten machines, at up to 40,000 transactions a second beside a job: the leader lost its power and its disk, lost power, was
  paused and was cut off, and writes stopped for 1.25, 1.0, 1.75 and 1.0 s. Followers, decoders, folding replicas and then all voters lost power. The audit,
  the bench's totals and `freshet verify` all passed, and no replica copied a store. It did not cover PostgreSQL, or old, damaged or full disks.
