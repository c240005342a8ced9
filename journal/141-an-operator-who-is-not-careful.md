# An operator who is not careful, and what the simulator found in Raft

- **Topic:** Testing

**Problem.** The old simulator passed because its operator did only what the old protocol survived, and its logs were kilobytes
long. It could find none of the ways in which that protocol lost commits.

**Now** a seed has one, three or five voters, and up to two spare hosts. The operator adds, removes and hands over at any moment,
several changes at once; mistypes lists; leaves `--init` on; and leaves removed voters running. Any disk may be emptied, aged or
damaged, one voter's at a time. A lone voter is aged too, and then every follower must follow or stop, and never mix the two
histories. The leader skips up to 3 GiB of positions now and then. Two seeds in three have the default retention.

Positions are used again after an election, so they no longer tell which leader a view came from. Any view now settles the
commits before it by their receipts. New checks: one leader for each term, no election while healthy, a node that takes writes shows
every acknowledged commit, `max_staleness` is true, and a replica is never left without a store.

## What it found

Each is mended. Every seed is pinned in `regressions.rs`, and most bugs also as a story, since any change gives a seed another run.

| Seeds | Bug |
|---|---|
| 4703227, 4307677 | **Two groups.** An old disk and a removed voter agreed on their old members, and elected a leader. A start now tries every address on its list. |
| 4610408 | **A floor was lowered below a committed entry**, by a round among old members. Only the store's check stopped the voter from leading. |
| 18032 | **Two histories were spliced**, by a replica's two commit lanes. |
| 3401894 | A replica on the lost history took a chunk of the other, and gave up its store as damaged. |
| 19261, 18980 and 6 more | **No leader, for good.** A floor came from a learner or a removed voter, which cannot be elected. See below. |
| 683, 958 | A leader that committed its own removal panicked. |
| 392 | `voters remove` returned before a restart would know of it, so switching that voter off wedged the rest. |
| 4405279 | A deposed leader called a change done. |
| 31236 | A voter whose log and list named only replaced members never asked the leader that was calling it. |
| 5309572, 5316638 | The same, for a voter that was empty or damaged. |
| 4911215, 5912820 | Two calls of `voters lead` undid each other for ever, after the mend of 4405279. |
| 4916268, 5410898 | Half of a spool outlasted a crash, after the mend of 4120, and passed for damage. |
| 2633 | A voter that was removed after its base backup held the donor's WAL for ever. |
| 3586 | A session kept a replaced store alive, whose flush halted the node. |
| 478, 7766, 42531 | An error read as a missing file; a damaged voter with a list of one halted; a damaged `copy` was never replaced. |
| 4120, 17510, 44304, 6972 | A decoder kept a chunk of a lost history; refilled from a stale voter again and again; a replica waited on an upstream that was behind its store; two replicas returned to each other in step. |

**Floors and changes.** Raft commits a change of members among the old ones. So a removal could commit on the removed voter and one
other, and if that other's disk was lost, the only copy was on a node that nobody may elect. Letting such a node give base backups
needed a new stage for non-members. Applying changes when they are appended, as Raft's thesis does, works against the library.
We instead hold acknowledgements back until the new quorum has the change, and propose nothing meanwhile, which costs one round trip.

**What we took for the simulator's own faults:** a mended thin link kept its old schedule for minutes (7 seeds); the
calm began while a last stall still ran (57898); a read straddled a fork (3604205); the operator trusted a disk that it had aged
(4414417), and did not empty a founder whose database nobody had copied (10826, 1185, 5416519); a backup of a halted lone voter
held a commit that was never synced (5709555 and 4 more); and checks blamed a node for a wiped disk's last
words (370), for another's damage (961), or for a base backup that a late WAL made necessary (54825).

This entry first said that none of those mends loosened a bound. That was wrong: a review found five that had.
[166](166-checks-that-had-been-loosened.md) lists them, and makes them strict again.

## Planted bugs

One at a time, against the stories, the protocol's scripts and the first 1,500 seeds.

| Bug | Caught by |
|---|---|
| A start hears one voter too few | seed 33, stories |
| A vote ignores the floor | seed 317, stories |
| A campaign ignores the floor | seed 349, a story, a script |
| A leader keeps a restarted voter's acknowledgements | only a script, written for it after the seeds missed it |
| A follower acknowledges before its sync | seed 438 of an earlier build; none of the 1,500 later |
| A heartbeat's commit index is believed | seed 622 |
| A lease never ends | seed 37 |
| Histories always compare equal | seed 18, stories |
| A follower answers before it has caught up | seed 2 |
| A replica deletes its store first | seed 756, a story |
| What one disk has synced counts as committed | seed 2, a story |
| The WAL is not synced | seed 0, stories |
| A deposed leader goes on proposing | seed 12 |
| A replica on a lost history goes on answering | stories only |
| A term does not abort open transactions | no verdict: stories and seeds ran on until they were stopped |
| A start keeps its old vote; a start may vote at once; starts are not passed on; a store does not note unpublished commits | **missed** |

The four that are missed each need two or three faults within milliseconds. [167](167-the-bugs-that-were-missed.md) catches them, and the fifth.

## Cost

A seed takes about 0.17 s of a core, so 200,000 take six minutes on 96. The profile is flat. Of the last two such runs, 12 seeds
failed in each, all listed above. A third, from seed 7000000 at `17bd8bf`, had two failures:

- **7060294 lost a commit.** Four voters had become two. One of those came back with a disk from before, and so had one that was
  removed. With the other removed voter they were a quorum of the old members, and answered before the one voter that knew better.
  With no leader, a start now waits for every address to answer or fail. **If that voter cannot be reached, the same can still
  happen.** It takes two old disks, one of them on a removed voter that is left running.
- **7121304:** two calls of `voters lead` still undid each other, since they asked in step. Their pauses are now drawn at random.

A mend gives every seed another run, so a pinned seed that passes proves little. A fourth run, of 200,000 new seeds from 8000000 at
`0baf029`, had no failure.
