# A source that was put back

- **Topic:** Behind PostgreSQL

**Problem.** Restore PostgreSQL from a snapshot of its disk, and it has the same identity, the same timeline and our slot. The
decoder only checked that its WAL reached our bookmark. If it had written that much again before the decoder came back, the
stream went on. In a test the replica kept a row that the source had lost, and never got the row written in its place. A
source that had lost no row fared no better: its new commits lay in WAL that we had already passed, and were skipped.

| Option | Why not |
|---|---|
| Copy afresh whenever the source has restarted | Hours of staleness for every minor upgrade. |
| Compare the bookmark with where its recovery ended | Unknown after a clean start, and a second restart hides it. |
| Peek at the slot before streaming | It decodes an open job twice. |

None was built.

**Choice.** The bookmark also has a *landmark*: the place and time of the last commit that changed a row. A session starts
there. Unless the slot is confirmed past it, which no other history could be, the first commit to arrive must be that one. It
is thrown away, and anything else means a fresh copy. The slot is told nothing until this is settled, or a second reconnect
would find it confirmed.

Only a commit with rows can serve. Whether an empty one is sent at all depends on whether it happened to be streamed.

**Price.** 24 bytes a frame, and one transaction sent twice after a crash of either side. That may be a job, if the crash came
just after its commit.

**Not covered.** The decoder's disk is lost or put back as well. Then nothing is left that knows the other history but the
replicas, and they must be emptied.
