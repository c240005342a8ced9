# The promises, checked again at `1230cd0a`

- **Topic:** Testing

Someone who had written none of the code held `1230cd0a` against [the promises](210-the-promises.md), as in [journal 211](211-promises-checked.md): outside
scripts, new seeds, every node its own process, and only the clients' record judged. Some runs were then made on a *later build*, `3c8eeca1` with the change that became `03171220`.

**No acknowledged commit was lost. At `1230cd0a`, B7, G8, G19, P13, P14, P22 and P25 were seen broken. On the later build, P6 and P14 were.** Two of the causes were not known before.

Freshet's own crates were built at `opt-level = 1`, and so were larger and slower than a release. Three runs at a time shared 32 cores with other work, at a load of 120 to 400.
Both bear on every verdict about memory or time. "Kept" means in these runs: **a promise with an [open bug](bugs/README.md) is still broken.** Later commits were not checked here.

## What was run

| Seed | Primary | Faults and load | Faults | Commits | Verdict |
|---|---|---|---|---|---|
| 7101 | One voter | Every kind; the seed chose tiny files and the least memory | 38 | 40,517 | **B7, G8, G19** |
| 7102 | Three | Every kind; jobs of 150,000 rows | 27 | 24,808 | kept |
| 7103 | Five | Every kind; TLS | 27 | 22,866 | kept |
| 7104 | Three | Power cuts and bad disks; tiny files | 32 | 17,494 | kept |
| 7105 | Five | Partitions, full disks, changes of voters | 18 | 29,866 | kept |
| 7106 | Three | Kills and old disks; 300 large transactions, in the least memory | 42 | 34,773 | **G8** |
| 7107, 7110 | PostgreSQL 18: pgoutput, wal | Every kind; two decoders | 35, 28 | 9,208, 8,510 | kept |
| 7109, 7108 | PostgreSQL 15: pgoutput, wal | The same | 38, 24 | 9,572, 9,510 | kept, **P22** |
| 7113, 7112 | PostgreSQL 18: pgoutput, wal | All that lose no slot and no decoder's disk | 34, 34 | 9,995, 9,356 | kept |
| 7111, 7114 | PostgreSQL 15: pgoutput, wal | The same | 33, 23 | 12,259, 10,847 | kept |
| 7115, 7116 | Three voters, and one | Every kind; locks and portals | 17, 19 | 13,376, 15,386 | kept |
| 7117 | PostgreSQL 15: pgoutput | Loaders, migrations and switchovers | 8 | 14,513 | **P13, P25** |
| 7118 | PostgreSQL 18: wal | The same; two decoders | 19 | 9,564 | **P13, P14, P25** |

| Seed, on the later build | Primary | Faults and load | Faults | Commits | Verdict |
|---|---|---|---|---|---|
| 7137, 7140 | PostgreSQL 15: pgoutput, wal | As 7117 | 16, 30 | 20,639, 15,264 | **P6**, kept |
| 7139, 7138 | PostgreSQL 18: pgoutput, wal | As 7118 | 19, 25 | 14,883, 14,362 | kept, **P14** |
| 7101 | One voter | As above, to try the fixes of replicas' memory | 37 | 21,274 | kept |

The runs were shorter than in journal 211: three minutes of faults for the first six, and two for the next eight. Their loads, faults and limits were the same.

## The added loads

They run beside the old ones, with the requests and faults behind known bugs. Each was seen to fail on an older build.

| Load or fault | What it showed there |
|---|---|
| Counters under `FOR UPDATE` of their own row or another, under `REPEATABLE READ`, and through cursors and portals; subqueries in writes; keys that a large transaction moves while others wait; portals that are bound before later writes | At `f6fbb40`: lost updates, deletes that saw half of a commit, and portals with the wrong snapshot |
| Three loaders whose batches always overlap, with savepoints, in a table with a key and one without, while those are rewritten and copied | At `1307538`: a table still refused after 60 s with no fault |
| Views, swapped names, labels, namesakes, short-lived tables and the catalog, read during migrations and held against the source's answer in the same commit | At both: another column's value, a later commit's labels, and a catalog older than the tables |
| A planned switchover; one there and back, through a server that logs too little | At `f6fbb40`: a slot that kept 806 MB on the old primary; a source that crashed again and again, and a replica that never caught up |
| A restore that loses only a migration | At `1307538`: the lost default stayed, and `verify` said so |

## What was broken

- **P6, new: a copy of all tables can starve.** In 7137 none began for 134 s after a switchover, until the load stopped. PostgreSQL said "initial slot snapshot too large" 21 times.
  In 7117 it took 87 s, within the limit of 120. PostgreSQL cannot export a slot's snapshot if too many transaction ids in its range have not committed, and those of savepoints
  that were rolled back count. The decoder only tries again. The smallest story is four sessions whose transactions of two or three seconds overlap, each rolling back 600 savepoints:
  at `9d42010a` no copy began in 75 s, behind 15 and 18 and with both front ends, and one did 3 s after they stopped.
- **P14, new: a table that exists is called missing.** With `--read wal`, just after a namesake earlier on the search path was dropped, `rates` got `42P01`: once in 7118, and once in 7138.
  The dropped name stays among the overrides until the change has ended, and a name that is listed there but has no table is taken for one that the replica lacks.
  The smallest story is that drop, and a few more migrations 10 to 100 ms apart, beside steady commits. On the later build it gave `42P01` to 97 reads of 3,295.
- **P13 and P25.** At `1230cd0a`, 52 answers of views or labels were wrong, and 12 of the catalog were too old. Those that were looked at were bugs then open, such as [a view's wrong column](bugs/view-reads-the-wrong-column.md)
  and [an older catalog](bugs/catalog-older-than-the-tables-it-is-read-with.md). The later build has their fixes, and its four runs had no such answer.
- **B7, G8 and G19, in 7101.** Two replicas held 400 and 274 MB of 256. On the first, which sealed segments of 16 kB, reports took over 60 s, and a read of 128 keys over 10.
  That looks like [overlapping segments](bugs/overlapping-segments-exceed-replica-memory.md), which was then open, but nothing ties it to that. The later build has the fix, and with
  that seed they held 178 and 156 MB. But that run made half as many commits, so it proves little, and it does not undo the verdict.
- **G8, in 7106.** Two voters held 310 and 266 MB of 256. The first grew steadily, through the minute that it led with no fault. That is [a known bug](bugs/many-jobs-take-a-leader-over-its-budget.md).
- **P22, in 7108.** A decoder returned from a cut with more than its partner had, and gave up its stream to fill itself again. 90 ms later the partner lost its disk. An empty decoder does not
  begin from a replica, so all tables were copied, and no reason was logged. No answer was wrong. The list's limit, an active decoder lost while the standby is behind, may be read to cover it.

## Every promise

| Promises | In these runs |
|---|---|
| B1 to B6, B9 to B12, G1 to G7, G9 to G11, G15 to G18, G21 | kept. The worst lag with no fault was 3.99 s |
| P1 to P4, P7 to P12, P15 to P21, P30 | kept. The worst lag with no fault was 3.68 s, and the longest wait for a lock 0.28 s |
| G12, P23 | kept, but each was put to the test only once |
| P5 | not seen broken this time, though [its bug](bugs/documented-lost-commits-after-restore.md) is open |
| B7, G8, G19; P6, P13, P14, P22, P25 | **broken**, above |
| B8, G13, G14, G20, G22 to G30; P24, P26 to P29 | not checked |

These runs never fork the primary's log, spoil two voters' disks at once, or stop a clock. They cannot see a state that no reader met. The scripts for single bugs were not run here.

## Checked again at `1368177e`

Another outsider repeated all twenty runs on an optimised build of `1368177e`, with the same scripts, loads and limits, and new seeds. Five went at a time, at a load of about 70 to 230.
**No acknowledged commit was lost. One promise was seen broken, P5, and one of its causes was not known before.** Later commits were not checked, and two of them change queries and one takeovers.

| Seeds | As | Faults | Commits | Verdict |
|---|---|---|---|---|
| 7201 to 7206 | 7101 to 7106 | 198 | 162,102 | kept |
| 7207, 7209 | 7107, 7109 | 70 | 21,677 | kept |
| 7208, 7210 | 7108, 7110 | 76 | 20,616 | **P5**, **P5** |
| 7211 to 7214 | 7111 to 7114 | 119 | 50,006 | kept |
| 7215, 7216 | 7115, 7116 | 33 | 52,032 | kept |
| 7217, 7218, 7220 | 7137, 7138, 7140 | 82 | 36,224 | kept |
| 7219 | 7139 | 26 | 12,572 | **P5** |

- **P5.** After two lossy failovers and a restore, 189 snapshots showed lost commits. Until a decoder has connected, that is [the open bug](bugs/documented-lost-commits-after-restore.md).
  The scripts count only from a fault's end, so runs that they call kept have such answers too.
- **P5, new: lost commits still show while a decoder that has connected [waits for silent peers](bugs/withdrawal-waits-for-silent-peers.md).** In those three runs, replicas answered with them for 1.1, 2.5 and 1.3 s after a decoder
  had logged in to the source. In two the other replica was paused, and in the third both decoders had just been killed. The smallest story has two decoders, and a restore while one of two replicas is paused.
  The other showed the lost row for 1.1 s after the login, with both front ends, and for at most 0.06 s with nobody paused. The likely cause is that a session holds its stream against the source
  only after `catch_up` in `crates/postgres/src/node/takeover.rs`, which waits a second for a silent peer, and 1.5 s after a start. The scripts take this for the open bug, so earlier checks may have met it too.

B7, G8, G19, P6, P13, P14, P22 and P25, which were broken above, were kept. So were the smallest stories of [the starving copy](bugs/first-copy-starves-beside-savepoints.md) and
[the namesake](bugs/namesake-called-missing.md), with both front ends. Every other verdict is the same, and the same promises were not checked. G12 was put to the test once, and P23 twice.
Behind PostgreSQL the worst lag with no fault was 0.91 s, the slowest recovery 14.8 s, and the longest wait for a lock 0.29 s.

On the same build, the 211 outside scripts that had each shown a bug at `f6fbb40` were run once: 200 were kept, and 11 broken. All of those are of bugs that are still open.
