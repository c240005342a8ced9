# Retention by the free disk, and an old store that outlasts a session

- **Topic:** Operation

**Problem.** `--retain` was 1 GB, half of it for small commits. A replica that was away for a minute or two at peak needed a base backup. If it was the only one, the source was copied again, and it refused every query for 85 s.

## Retention

| Option | Verdict |
|---|---|
| A larger constant | Too little for one disk, and too much for another |
| All of the disk down to twice `--reserve`, which logs already give back | A base backup or a fold asks whether it fits before it writes, and would never find room. Every disk would look full to its monitor |
| A span of time | Its cost is unknown, so it needs a cap in bytes anyway |
| **A quarter of what would be free without the stream,** and at least the old 1 GB | Chosen |

So a stream holds at most a third of what is then free, and shrinks as anything else grows. `n` nodes on one disk leave `3 / (3 + n)` of it free without knowing of each other.
On a disk with 100 GB free, 9 MB/s of small commits last 23 minutes, where they lasted 55 s. These are sums; nothing was timed.

Two things had leaned on the cap being small, and now have their own bound of 1 GB: what a replica lets wait unapplied, and what an emptied standby decoder fetches before it can take over.
A voter's WAL keeps 1 GB, since its cap also decides when the store is flushed.

## The old store

A replica that needs a base backup answers from its old store meanwhile. Behind PostgreSQL that ended at any later session of the decoder, since the source might have lost commits in between, and after 3 s with no answer.
Both rules are older than the vouch, which says exactly whether the source still has a replica's commits. So the old store now answers while it is vouched for, under the same `--max-source-silence` as any other.

If no other replica has a store, the new one begins empty and is filled by a fresh copy. The old one used to be closed then, so the only replica refused for the whole copy. It now answers until the new one has caught up.
Two open stores would each have a whole cache, so meanwhile the old one gives up its block cache, and the new one gets half of the budget. A full disk ends this.
At first its directory was removed at once, as before. But a store holds only a quarter of the limit on files open, so one with more segments than that failed. The directory now stays for as long as it answers.
