# Five checks that had been loosened

- **Topic:** Testing

**Problem.** While the simulator was taught Raft ([141](141-an-operator-who-is-not-careful.md)), several failures were put down to
the checks. Most had a true excuse, but the excuse that was written was far wider than the case. A review found five.

| Check | It had become | Now |
|---|---|---|
| Nothing is fetched again | Off for every node, once any voter had joined with a late WAL | Each refill or further base backup is judged. A late WAL excuses only a node that still needed something from before the start of an upstream's log. |
| A sound node finds no damage | Any node could cite any damage, once any voter had some | The words must follow the address of a voter on which a bit has flipped. "Inconsistent data" is never excused. |
| A deposed leader takes a commit | Dropped from the coverage, since no run reached it | Back, and reached 21 times in the first 500 seeds. |
| The operator empties a voter | Whenever its status, or `voters add`, said to | Only if a fault has struck its disk, and no other voter was ever seen to hold its database, nor to lead it. |
| Reads while a lone voter forks | Not checked | Kept, and checked once the new history is known: 504 in those seeds. Each must be of one history, and no process may go back in time. |

**The deposed leader.** Put back as it was, the count was 0 in 1,500 seeds. Every statement but COMMIT waits for the lease, so
the leader must be paused between a client's last statement and its COMMIT, and there was no time between those. Now the client itself
pauses the leader there, in plans that have pauses. At one commit in 50, for up to six election timeouts, the count was 4 in 500
seeds. At one in 20, for two to four, it is 21.

**What a node still needs.** We first took that to be its position, or the start of its oldest open transaction. Three runs showed
otherwise. A decoder that has restarted reads again from its checkpoint, which is behind its position (seed 10004647). And after a
base backup a voter's WAL may end before its store does, or before the entry that adds it. All did need a log that their leader lacked, so the check now allows
for them. It cannot see a decoder's checkpoint, so a restarted decoder has the excuse until it has received something new.

**The founder.** We considered mending the system instead, so that no person is needed. A damaged voter among empty ones would
have to make a new database, and one that holds another database would have to empty itself. Neither can tell this case from the one
in which it has the last copy, or a wrong address. So the system still waits, as [the limits](../docs/guarantees.md) say, and
this check stays weaker than an operator who never helps. But the simulator now establishes the case by itself.
