# Planted bugs

- **Topic:** Testing

**Problem.** A simulator that passes proves nothing until it is seen to fail. So 29 bugs were planted, one at a time,
each a line or two, and seeds were run from 0 up. "Seeds" counts up to the first that failed. The runs were made over
a quarter of an hour in which the simulator grew, so another commit will give other counts.

| Bug | Caught by | Seeds |
|---|---|---|
| A stager drops a cut | `atomicity` | 1 |
| A commit is applied before all its rows are staged | `atomicity` | 1 |
| A stager resumes off by one | `atomicity` | 1 |
| An abort is applied as a commit | `atomicity` | 6 |
| Collection ignores old readers | `atomicity` | 4 |
| A transaction's entry is retired before its garbage | `atomicity` | 1 |
| A log frame's checksum is not checked | `atomicity` | 346 |
| The snapshot moves before the commit is whole | `prefix` | 6 |
| A commit is acknowledged before its fsync | `delivery` | 2 |
| A feed resumes off by one | `delivery` | 13 |
| The decoder releases a commit without syncing its spool | `delivery` | 2 |
| A cut that lies within the reorder buffer is not sent | `delivery` | 8 |
| Commits wait while a large transaction is open | `freshness` | 10 |
| An aborted spool is kept | `budgets` | 1 |
| The primary's recovery does not log its aborts | `budgets` | 2 |
| The reorder buffer does not evict | `budgets` | 8 |
| A replica answers before it has caught up | `monotonic` | 2 |
| Recovery does not rewrite the tail after a failed sync | `halts` | 19 |
| The primary's replay skips runs that were not staged | `halts` | 4 |
| A stager's mark passes an unfinished chunk | `halts` | 1 |
| The decoder's resume point ignores its buffer | `refetch` | 229 |
| A spool's index is synced without its data | `refetch` | 41 |
| A seed's files are not synced | `refetch` | 16 |
| A replica trims its stream past the store's last flush | `refetch`, at the second try | 74 |
| The decoder's resume point ignores the sealers' queues | `refetch`, at the second try | 189 |
| A chunk's checksum is not checked | `refetch`, at the second try | 677 |

Those last three first survived 1,000 seeds. They cost only a refetch, which was allowed whenever retention was tight or
any disk had been touched. Now a node whose own files are sound may never find its data wrong, and single tasks are
stalled for up to a second.

**Three still escape.**

| Bug | Seeds tried | Our best explanation |
|---|---|---|
| Cut space is given back before the cut is synced | 6,000 | It needs a cut within one step of a checkpoint, and a crash before the next. Making the checkpoint yield was not enough. |
| A late chunk reopens a retired transaction | 3,000 | It needs a stager held up between two calls with no `.await`, across an abort, a flush and a sweep. |
| Collection runs ahead of the last flush | 3,000 | After a crash no node answers before it has applied the shadowing commit again, so no client can tell. |
