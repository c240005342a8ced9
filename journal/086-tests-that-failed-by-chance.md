# Tests that failed by chance

- **Topic:** Testing

**Problem.** One end-to-end test failed once, on a build that had passed before. It took the WAL for one segment, but the first
is closed as soon as a spare is ready. No commit was missing: by hand we got 9 commits in one file and 12 in the next, and every
row after a restart. We did not know how many more such tests there were.

We read every test that starts a process, and ran the built suite over and over: on a disk and in memory, on 2 cores and on 32,
beside builds that kept the load average between 60 and 230. Of the first 13 runs, 7 failed, and of the next 32, one.

| What failed | Why | At fault |
|---|---|---|
| A replica whose upstream was the primary became ready | The primary gives seeds and positions, since decoders ask for them. If no heartbeat fell between the two, the replica had "caught up", and stayed healthy and frozen: 10 starts of 30. Now it also waits for an upstream's pulse: 0 of 30. | The replica |
| A replica with a full disk became ready | The same, with no heartbeat during its restart. | The replica |
| A paused decoder passed a commit on | `kill` returns before SIGSTOP is taken, and until one thread has taken it the others run. A pause now waits for the stop. | The harness |
| A follower that never reads was not cut off | A TLS handshake of over 20 ms looks like a long link, so the lane was striped, and eight sockets held all that was sent. | The test |
| A replica never staged as much as the primary had logged | A rollback overtook the last runs of its savepoint, and what is cut is never fetched. | The test |
| A replica of 288 MB took 982 MB | It was weighed just after its start, when a child may still show its parent's memory: 3 of 3,000 did in a separate trial. | The test |

Reading found three more races, none of which we saw happen: two clusters that chose the same free ports, a listener that
lived on in another thread's child, and a count taken after the work that should raise it had begun.

The property tests drew new cases in each run. They passed 500,000 or more each, and `make test` now fixes their seed.

**What failed.** We tried to hold the replica's bug with a story in the simulator. It passed on 60 seeds without the fix, so
we dropped it. Only the end-to-end tests show that bug, and not in every run.
