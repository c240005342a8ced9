# Raft over the WAL

- **Topic:** Losing the primary

**The problem.** In our own failover, last at `e46423e`, a commit was durable on the primary and any one decoder, and an
election needed every decoder. A check on separate machines lost 2,490 acknowledged commits to one emptied disk, with no
warning. And when the primary's machine died, writes waited for a person.

**What the old protocol taught.** Its core was a sound Paxos with lopsided quorums. What was wrong was who voted. Decoders had
no store, erased themselves when in trouble, voted again when empty, and were listed only on a command line. Custody, vouching,
witnesses and jumps each patched one consequence ([66](066-epochs.md), [96](096-custody.md), [97](097-the-last-check.md)).
The simulator passed because its operator avoided what failed. A node that is cheap to throw away must not be a copy that counts.

| Option | Why, or why not |
|---|---|
| Mend it again | Every mend had added a rule, and the worst story needed only one lost disk |
| Let etcd or Patroni elect | We would still compare logs and fence by ourselves, outside the simulator |
| `openraft` | As fast in a trial (99,000 entries a second against 98,000) and better kept, but it spawns its own tasks |
| **`raft`, from TiKV** | No tasks and no clock, so it fits `Env`. Its last release is from 2023, and it brings protobuf 2, whose parser we never call |

## Choices within it

**No thread for Raft.** The usual shape is one task that owns the state machine, with channels in and out. That puts two more
wake-ups on every commit, also for one voter. We put the machine under a lock, and whoever has an event drives it: the thread
that has synced, or the one that has read an acknowledgement, wakes the sessions. We reasoned this and did not build the other.

**An index is not a position.** Raft needs consecutive indexes, and our positions count bytes. Each frame begins with its index,
its term and the leader's commit index. The few entries that change the term or the members are also listed in the control file.
So a start reads only the WAL's two ends, and an old index is found by a binary search over segments.

**Positions no longer jump.** An epoch used to start gigabytes ahead, so that no position had two meanings. A node that was
further ahead than the jump could then splice two histories. Now nothing uncommitted leaves the WAL, so only the leader's own
sessions can know a position that is used again. They end with their term.

**Members change on ordinary entries.** Only the primary can give out a position, so a change rides on its next frame.
We apply it when it is committed, one voter at a time. Joint consensus would buy nothing for three or five.

**A snapshot is only a notice.** The follower stops Raft, copies a store, and starts again on a new WAL. That is the same path as
for an empty or damaged disk, and Raft's own restore is never used.

## Not trusting the disk

Plain Raft loses commits when a voter comes back empty while the leader is cut off. [`join.rs`](../crates/consensus/src/join.rs)
has the cure. Writing it down showed four holes in the first design, all before any test ran:

1. **Of five voters, three answers are not enough by themselves.** The leader may be the one that was not asked, and may go on
   counting an acknowledgement from the lost disk. The same goes for a candidate and a vote. Asking all four would give up
   what five voters are for. So [news of a start travels](../crates/consensus/src/starts.rs) ahead of every message.
2. **A heartbeat's commit index rests on what the follower once acknowledged.** One that was queued before a restart could commit
   an old disk's stale tail. We ignore it, and take the commit index from appends.
3. **A floor can be out of reach for good,** if it counted entries that the leader never synced. So a voter with no leader asks
   again, and takes the lower floor. It never passes its own floor on, or three voters could hold each other up.
4. **A lone voter cannot know itself by its address,** and a joiner whose log still shows one voter must not take itself for that one.
   Members have random ids, and a voter finds its own by calling the addresses until it hears itself.

**Reads.** No commit depends on a clock. But a leader that was paused would answer reads until it noticed, so each statement
checks a lease of 0.8 election timeouts. That is why followers wait out the whole timeout even when they see the leader's
connection close, and why a voter does not vote just after its start.

## What it cost, and what we had got wrong

[The figures](244-earlier-benchmarks.md#voters): writes return 0.9 to 1.4 s after the leader is lost, and three voters commit 95% as fast
as two copies did. We had hoped for no higher latency, and on one machine missed that by 5%. We did not profile it.

- **The lock had a price.** The committed position was published under it. A decoder's watcher held that position while it asked
  who led, and a restarting voter's question closed the circle: the leader hung for good. The simulator has one thread and could not see
  it; real processes under faults did. Positions are now published after the lock is let go.
- **One voter at a time was not enough,** once a disk may be lost: see [`changes.rs`](../crates/consensus/src/machine/changes.rs).
  The simulator found that, and that a learner's unsynced tail could set a floor that nobody reached.
- **The lease was used for `max_staleness` too.** That bound may be shorter than the lease, so such a session now asks a quorum.
