# The promises, checked at `9e84e1cc`

Someone who had written none of the code held an optimised build of `9e84e1cc` against [the promises](210-the-promises.md), with the 26 runs and the unchanged judges of [journal 213](213-promises-checked-a-third-time.md).
The seeds were 7601 to 7626, and none was run twice. Five at a time shared 32 cores with other work, at a load of 250 to 520.

**No acknowledged commit was lost, and no snapshot was wrong but for commits that the source had lost. The runs broke P5 and P9, and stories beside them G8, P5, P7, P11, P16, P17, P18 and P23.**
The judges also failed runs for G9, G10, P6 and P15, for [reasons that seem to lie outside Freshet](#verdicts-that-seem-not-to-be-freshets).
"Kept" means in these runs: **a promise with an [open bug](bugs.md) is still broken.** The same promises as before were not checked. Each bug's own file says whether it has been fixed since.

| Seeds | Verdict |
|---|---|
| 7601, 7602, 7604, 7605, 7607, 7612 to 7617, 7619, 7621, 7622, 7624, 7626 | kept |
| 7608, 7609, 7610, 7618, 7620 | **P5**, by the strict judge: 20 reads [before a decoder had connected](bug-documented-lost-commits-after-restore.md), and 49 up to 0.13 s after |
| 7623, 7625 | **P9**: beside [rows of 15 MB](bug-wide-rows-exceed-postgres-decoder-memory.md) a decoder held 131 and 108 MB of 64. In 7625 [a replica](bug-replica-that-catches-up-with-wide-rows-exceeds-memory.md) held 162 MB of 160 |
| 7603, 7606 | **G10**, by the judge: a client had not ended 120 s after the load |
| 7611 | **P15**, by the judge: 13 connections were refused |

The worst lag with no fault was 5.0 s, and 9.1 s behind PostgreSQL. The slowest recoveries took 45 and 25 s. No statement on the source was seen to wait over 0.26 s for Freshet.
Of the two stories, the paused reading was kept. [Cursors on a join](bug-cursors-on-a-join-exceed-memory.md) took a replica to 161 MB of 160, which breaks **G8**.

Five more runs followed, on the same build:

| Seed | What | Verdict |
|---|---|---|
| 7663, 7666 | As 7603 and 7606 | G10 was kept in both. 7666 kept all. In 7663 the judge failed **G9** |
| 7651, 7652 | Behind 18 with `debug_logical_replication_streaming = immediate` | 7651 failed **P6** by the judge, and 7652 was kept |
| 10 | The run that took a replica to 308 MB of 256 at `f6fbb40` | kept, at 139 MB |

## Verdicts that seem not to be Freshet's

The verdicts stand as the judges gave them. This is what the records show.

- **7603 and 7606.** After the last fault every node was well again within 7 s. The writers were finishing the transactions that they had begun, which were slow. In 7603 two jobs were still open, no statement of theirs had met its limit of 60 s,
  and the log grew by 12 MB in those minutes. In 7606 the 300 writers' commits kept coming until they were stopped. Large writes run at a low priority, and the machine had ten to sixteen threads waiting for each core.
- **7611.** Making the source took 18 s, where the judge excuses 15. So the readers called before the replicas had been started, or within 0.15 s of that.
- **7663.** During the last reads a replica logged that it was stopping, and exited with 0. Only `SIGTERM` or `SIGINT` leads to that line, and the run sent neither. Who did is not known.
- **7651.** The stream had not stopped, but moved at half of real time, [on starved cores](214-suspicions.md#it-is-the-load-of-the-machine).

## What had been left undecided

Each was a bug. All six are new, and each has a test.

| What was seen | What it was |
|---|---|
| Lost commits 1.10 s after a decoder had connected in 7410, and 0.29 s in 7510 | Only a frame told replicas, in both probably by way of the standby decoder. [One that is behind](bug-lagging-replica-shows-lost-commits.md) showed them for 36 s. **P5** |
| The same for 1.20 s in 7507 | [An emptied decoder waits for its partner](bug-emptied-decoder-leaves-lost-commits-shown.md), for up to 31 s. **P5** |
| "Unexpected duplicate for tablespace" in 7411 | [A bug of PostgreSQL 15.18](bug-migration-done-again-costs-a-copy-of-all.md), which costs a copy of all tables. **P17** |
| "Missing chunk" in 7520 | A bug of PostgreSQL that needs no Freshet, but that [a copy's snapshot can set off](bug-copy-can-fail-a-vacuum-full.md). **P18** |
| [Suspected](214-suspicions.md): a needless copy after a failover | [A standby with half of a record](bug-failover-inside-a-record-costs-a-copy.md). **P11, P17, P23** |
| Suspected: a job waits behind a copy | [It does](bug-job-waits-behind-another-tables-copy.md). **P7, P16** |

The 3.26 s of 7510 was one read on a replica that had been paused until then. It answered before it had heard from anybody, which is [the bug with no fix](bug-documented-lost-commits-after-restore.md).
The usual 0.1 s after a connection is the time to log in, to examine the source and to tell the replicas.
