# The promises, checked at `9e84e1cc`

- **Topic:** Testing

Someone who had written none of the code held an optimised build of `9e84e1cc` against [the promises](210-the-promises.md), with the 26 runs and the unchanged judges of [journal 213](213-promises-checked-a-third-time.md).
The seeds were 7601 to 7626, and none was run twice. Five at a time shared 32 cores with other work, at a load of 250 to 520.

**No acknowledged commit was lost, and no snapshot was wrong but for commits that the source had lost. The runs broke P5 and P9, and stories beside them G8, P5, P7, P11, P16, P17, P18 and P23.**
The judges also failed runs for G9, G10, P6 and P15, for [reasons that seem to lie outside Freshet](#verdicts-that-seem-not-to-be-freshets).
"Kept" means in these runs: **a promise with an [open bug](bugs/README.md) is still broken.** The same promises as before were not checked. Each bug's own file says whether it has been fixed since.

| Seeds | Verdict |
|---|---|
| 7601, 7602, 7604, 7605, 7607, 7612 to 7617, 7619, 7621, 7622, 7624, 7626 | kept |
| 7608, 7609, 7610, 7618, 7620 | **P5**, by the strict judge: 20 reads [before a decoder had connected](bugs/documented-lost-commits-after-restore.md), and 49 up to 0.13 s after |
| 7623, 7625 | **P9**: beside [rows of 15 MB](bugs/wide-rows-exceed-postgres-decoder-memory.md) a decoder held 131 and 108 MB of 64. In 7625 [a replica](bugs/replica-that-catches-up-with-wide-rows-exceeds-memory.md) held 162 MB of 160 |
| 7603, 7606 | **G10**, by the judge: a client had not ended 120 s after the load |
| 7611 | **P15**, by the judge: 13 connections were refused |

The worst lag with no fault was 5.0 s, and 9.1 s behind PostgreSQL. The slowest recoveries took 45 and 25 s. No statement on the source was seen to wait over 0.26 s for Freshet.
Of the two stories, the paused reading was kept. [Cursors on a join](bugs/cursors-on-a-join-exceed-memory.md) took a replica to 161 MB of 160, which breaks **G8**.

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
| Lost commits 1.10 s after a decoder had connected in 7410, and 0.29 s in 7510 | Only a frame told replicas, in both probably by way of the standby decoder. [One that is behind](bugs/lagging-replica-shows-lost-commits.md) showed them for 36 s. **P5** |
| The same for 1.20 s in 7507 | [An emptied decoder waits for its partner](bugs/emptied-decoder-leaves-lost-commits-shown.md), for up to 31 s. **P5** |
| "Unexpected duplicate for tablespace" in 7411 | [A bug of PostgreSQL 15.18](bugs/migration-done-again-costs-a-copy-of-all.md), which costs a copy of all tables. **P17** |
| "Missing chunk" in 7520 | A bug of PostgreSQL that needs no Freshet, but that [a copy's snapshot can set off](bugs/copy-can-fail-a-vacuum-full.md). **P18** |
| [Suspected](214-suspicions.md): a needless copy after a failover | [A standby with half of a record](bugs/failover-inside-a-record-costs-a-copy.md). **P11, P17, P23** |
| Suspected: a job waits behind a copy | [It does](bugs/job-waits-behind-another-tables-copy.md). **P7, P16** |

The 3.26 s of 7510 was one read on a replica that had been paused until then. It answered before it had heard from anybody, which is [the bug with no fix](bugs/documented-lost-commits-after-restore.md).
The usual 0.1 s after a connection is the time to log in, to examine the source and to tell the replicas.

## Again at `78aee748`

After the last fixes, the same 26 runs and judges were held against an optimised build of `78aee748`. The seeds were 7701 to 7726. None was run twice, and all ended. Eight went at a time, at a load of up to 490.

**No acknowledged commit was lost, and no snapshot was wrong but for commits that the source had lost. The runs broke P5, P9 and P18, and stories beside them P17 and P18.**
All belong to open bugs, but P18 broke in a way that had not been known. In all there were 633 faults, and 161,123 commits outside the runs for memory.

| Seeds | What | Faults | Commits | Verdict |
|---|---|--:|--:|---|
| 7701 to 7706 | Own primary | 136 | 50,000 | kept |
| 7715, 7716 | With locks and portals | 32 | 35,381 | kept |
| 7707 to 7710 | PostgreSQL, every fault | 143 | 27,049 | **P5**, by the strict judge, and in 7708 by both |
| 7711 to 7714 | Gentle faults | 129 | 22,254 | kept |
| 7717 | Loaders, views and switchovers | 19 | 6,454 | **P18**, and **P5** by the strict judge |
| 7718, 7720 | The same | 51 | 13,374 | **P5**, by the strict judge |
| 7719 | The same | 27 | 6,611 | kept |
| 7721, 7722, 7724, 7726 | Memory | 80 | | kept |
| 7723, 7725 | Memory, wide rows behind PostgreSQL | 16 | | **P9** |

- **P5** is [the bug with no fix](bugs/documented-lost-commits-after-restore.md): 284 reads before a decoder had connected, and 134 up to 0.26 s after. That longest came just after one decoder had been emptied and the other paused. The next was 0.17 s.
- **In 7720 the strict judge counted 32 more reads, up to 1.26 s late, as mixing two histories.** The verdict stands as it was given, but the record shows that they were right. The judge dates a commit by when it was first sent.
  This was a `COMMIT PREPARED`, sent 31 ms after the source had been told to stop for its backup. The source came back with the transaction still prepared, and the client committed it then. The source showed it too, and lost it only in the restore, five seconds after those reads.
- **P9** is [the decoder with wide rows](bugs/wide-rows-exceed-postgres-decoder-memory.md), at 116 and 107 MB of 64. No replica passed 155 MB of 160.
- **P18.** Two `VACUUM FULL`s failed, with "missing chunk" and "unexpected chunk number". That is [the defect of PostgreSQL](bugs/copy-can-fail-a-vacuum-full.md), but no copy was ending: both times the decoder was making its slot, and waiting for open transactions.
  **The horizon that such a slot holds is enough.** A story took that bug's case with no Freshet, and ended its open transaction once the slot was being made. The vacuum failed with either reader, and not without a decoder, in one try of each.

Behind PostgreSQL the worst lag with no fault was 0.90 s, and the slowest recovery took 16.6 s. In the runs no statement on the source was seen to wait over 0.22 s for Freshet.

| Story | Verdict |
|---|---|
| A replica that is behind when the source is restored, also across a reconnect; both readers | kept: lost commits showed for up to 0.2 s, where it had been 36 |
| An emptied decoder whose partner is dead; both readers | kept: 0.33 s, where it had been 31 |
| The same with an old disk, with a paused standby, and with no fault; both readers | kept: up to 0.43 s |
| The only decoder is emptied; both readers | 1.8 and 1.9 s, as before. That fails the story's limit of 0.5 s, and is within P5's "a few seconds" |
| A decoder is paused as it reads the catalog; both readers | kept, at the limit: a wait of 1.0 s |
| Many cursors | kept: a replica held up to 143 MB of 160 |
| A copy ends beside a `VACUUM FULL`; both readers | **P18**, as before |
| 20 migrations that were rolled back and followed by another | No wrong row. **P17**: three [cost a copy of all tables](bugs/migration-done-again-costs-a-copy-of-all.md) |
| 560 conditions of joins; 24,001 keys that look alike | No wrong answer |

The failover inside a record, and the job behind a copy, have only their tests, which were not run here.

### Three tests that were changed after they had failed

The same reader judged these from the code, and tried no broken build.

- `a_replica_that_needs_a_base_backup_takes_none_that_lacks_its_commits` was wrong, since it asked for one of two right outcomes. The new one is as strict: only the check for a fork gives the refusal that one of its seeds must see.
- `long_rows_that_follow_the_first_rows_of_an_answer_fit` had all of its join inside the marker, so any peak or answer would have passed. Since `fcff6aee` the answer, and a peak within a quarter over the budget, must hold.
- `a_lock_holder_waits_only_a_minute_for_the_memory_of_its_waiters_subqueries` is **less strict** than its 75 s were, though the marker had never let those fail. It allows about 111 to 171 s, and its bug first showed at 117. Only the test on a paused clock holds the minute.
