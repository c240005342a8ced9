# Proving a commit that has a replication origin

- **Topic:** Behind PostgreSQL

**The problem.** `pgoutput` gives such a commit the origin's time. After a restart, a commit in the same place that seemed old
enough passed for ours, and [a clock could fool that](bugs/two-restarts-and-a-clock-hide-a-restore.md). If it never passes, each restart
of a busy subscriber stops replicas for a whole copy.

| Option | Cost |
|---|---|
| Read each such commit in the physical WAL first | A second sender for good |
| Mark the stream with `Hold` until a landmark follows | Replicas would hold commits that are not proved, so a restart would need a second, earlier last commit, and a way back to it |
| A landmark before every frame | 21 transaction ids and a write of the catalog for each frame |
| **Hold the frame, with at most five landmarks a second** | Chosen. Up to 0.2 s of lag, and 105 ids a second |

Only the last was built. The stream need not pass a landmark for that to prove the commits before it: it is enough that it was
left after they were sent. So one landmark covers all of a backlog, and the wait costs no throughput.

Measured once, on a busy machine and a development build, at about 370 commits a second for 10 s:

| Commits | Median wait for the source's position | Longest | Extra transaction ids a second |
|---|--:|--:|--:|
| Plain | 10 ms | 61 ms | 2 |
| With an origin | 163 ms | 170 ms | 107 |

**A trap.** Every streamed commit may have an origin, for all that the sender says. Holding those would have delayed each job on
every source. The decoder asks whether the server has any origin at all. A wrong answer costs only a copy after a restart, since
the hold serves availability, and the verdict alone serves safety.

A standby takes no landmark, so nothing is held there. It looks for a waymark, which has the server's own time, once a second.
