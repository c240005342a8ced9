# The promises, checked at `0d78d5d`

- **Topic:** Testing

Someone who had written none of the code held an optimised build of `0d78d5d` against [the promises](210-the-promises.md), with outside
scripts and new seeds. Every node was its own process. The scripts broke nodes under load, recorded what clients sent and got back, and judged only that record.
**No acknowledged commit was lost. Three promises were seen broken: G8, G19 and P5.** The runs shared 32 cores at a load of 13 to 260.

"Kept" means in these runs. **A promise with an [open bug](bugs/README.md) is still broken,** though these loads did not meet it. Later commits were not checked here.

## What was run

| Seed | Primary | Faults and load | Faults | Commits | Verdict |
|---|---|---|---|---|---|
| 5101 | One voter | Every kind | 45 | 49,101 | kept |
| 5102 | Three | Every kind; jobs of 150,000 rows | 49 | 36,255 | **G19** |
| 5103 | Five | Every kind; TLS | 52 | 23,793 | kept |
| 5104 | Three | Power cuts and bad disks; tiny files | 85 | 28,503 | kept |
| 5105 | Five | Partitions, full disks, changes of voters | 26 | 49,598 | kept |
| 5106 | Three | Kills and old disks; 300 large transactions, in the least memory | 65 | 31,914 | **G8** |
| 5107, 5110 | PostgreSQL 18.7: pgoutput, wal | Every kind; two decoders | 46, 41 | 14,265, 12,614 | kept |
| 5109, 5108 | PostgreSQL 15.18: pgoutput, wal | The same | 46, 48 | 14,277, 15,449 | kept, **P5** |
| 5113, 5112 | PostgreSQL 18.7: pgoutput, wal | All that lose no slot and no decoder's disk | 43, 48 | 21,649, 20,136 | kept |
| 5111, 5114 | PostgreSQL 15.18: pgoutput, wal | The same | 46, 45 | 18,507, 26,015 | kept |
| 5203, 5204 | Three voters, and one | Locks and portals, below | 57, 32 | 106,207, 70,708 | kept |

The first six had five minutes of faults each, and 126,536 reads in all. The next eight had three minutes, and 177,626 snapshots.

**Locks and portals.** Those loads lack the requests behind the known bugs, so a new one has them: counters under `FOR UPDATE` of their own row or of another,
under `REPEATABLE READ`, and through cursors and portals; subqueries in writes; a key that a large transaction moves while others wait for it; and
portals that are bound before later writes. **It can fail:** at `f6fbb40` it showed lost updates, 673 deletes that saw half of a commit, and portals with the wrong snapshot.
Its first draft used `DECLARE … FOR UPDATE`, which is `0A000` at both commits; its cursor now reads under another row's lock.

## What was broken

- **G8.** Two voters, each while it led, held 292 and 286 MB of `--memory 256MB`, beside 300 open large transactions. The load was about 200.
  At `f6fbb40` only decoders and replicas had been seen over theirs in such runs. Both builds were then run side by side, with that seed and with 5116: voters
  peaked at 235 and 249 MB at `f6fbb40`, and at 242 and 247 MB here. Under one leader for two minutes (5126, 5136) they reached about 230 MB in both.
  So both run close to the budget, and **it is not known whether the fixes made this worse, or what held the memory.**
  [An open bug](bugs/primary-memory-outside-the-budget.md) names memory that a primary does not count, but nothing ties this to it,
  so it is [one of its own](bugs/many-jobs-take-a-leader-over-its-budget.md).
- **G19.** Once, as the leader was stopped, `ROLLBACK TO` got `3B001`. That is [a known bug](bugs/savepoint-vanishes-at-failover.md), which was still open at this commit.
- **P5.** After a restore and after a lossy failover, 441 snapshots showed lost commits before a decoder had connected. That is [an open bug](bugs/documented-lost-commits-after-restore.md), as at `f6fbb40`.

## Every promise

| Promises | At `f6fbb40` | In these runs |
|---|---|---|
| B1, B3, B5, B9, G1, G2, G17; P1, P3, P4, P10 to P12, P22, P23 | kept | kept. The worst lag with no fault was 1.32 s. P23 had four failovers |
| B2, B12, G5 to G7, G18, G21; P20, P30 | kept by the random loads. The new load breaks B2, G6 and G7, and scripts for single bugs the rest | kept. `verify` met no replica that differs, and the slot's cap was not tried |
| G12 | kept | kept, but only one leader was cut off |
| B4, B6, B7, B10, B11, G3, G4, G9 to G11, G15, G16; P2, P6 to P9, P13 to P19, P21 | broken, mostly by scripts for single bugs, which were not run here | kept. Behind PostgreSQL the worst lag was 4.07 s, and the longest wait for a lock 0.26 s |
| G8, G19; P5 | broken | **broken**, above |
| B8, G13, G14, G20, G22 to G30; P24 to P29 | tried by hand or by such scripts, or not at all | not checked |

These runs never fork the primary's log, spoil two voters' disks at once, or stop a clock. They cannot see a state that no reader met.

## Checked again at `82128ea`

Another outsider repeated all of this on an optimised build of `82128ea`, with the same scripts, unchanged, and new seeds. Seven runs went at a time and not four,
beside other work, at a load of up to 280. **No acknowledged commit was lost. Three promises were seen broken: G8, G11 and P5.**

| Seed | As | Faults | Commits | Verdict |
|---|---|---|---|---|
| 6101 | 5101 | 50 | 32,151 | kept |
| 6102 | 5102 | 34 | 33,129 | kept |
| 6103 | 5103 | 39 | 22,790 | **G11** |
| 6104 | 5104 | 74 | 12,912 | kept |
| 6105 | 5105 | 27 | 29,058 | **G8** |
| 6106 | 5106 | 58 | 31,648 | **G8** |
| 6107, 6110 | 5107, 5110 | 43, 46 | 9,010, 8,834 | **P5**, kept |
| 6109, 6108 | 5109, 5108 | 38, 50 | 8,803, 8,598 | **P5**, **P5** |
| 6113, 6112 | 5113, 5112 | 44, 44 | 10,582, 9,765 | kept |
| 6111, 6114 | 5111, 5114 | 33, 43 | 12,012, 10,818 | kept |
| 6203, 6204 | 5203, 5204 | 57, 23 | 79,939, 65,297 | kept |

The first six had 106,412 reads, and the next eight 133,445 snapshots.

- **G11 was kept at `0d78d5d`, and in the random runs at `f6fbb40`.** With five voters and TLS, nothing was committed for 12.2 s while a voter was replaced; the limit is 12.
  The stall had begun 5 s before that fault. With no link cut, nodes' connections to one another timed out, the leader stepped down, and an election took 7 s.
  The load was about 250, so starved processes are the likely cause, **but that is not proved.** The first minute of that seed was then run on this build and on `f6fbb40`,
  side by side at a load of 85, and writes stopped for 0.04 s in both. That does not undo the verdict.
- **G8.** Leaders held 299 MB of 256 in 6106, which is [the open bug](bugs/many-jobs-take-a-leader-over-its-budget.md), and **267 MB in 6105, which has no crowd of jobs.**
  That one gained 59 MB in a second, as a partition healed and both decoders turned to it. What held the memory is not known.
  Side by side at a lower load, the highest voter of 6105 had 214 MB at `f6fbb40` and 232 MB here, and each of the six was 3 to 23 MB higher here.
  With 6106, the voters peaked at 235, 246 and 240 MB at `f6fbb40`, which kept the promise, and at 263, 259 and 257 MB here, which broke it.
  **That comparison is not a fair one.** A nearly idle primary had 70 MB of its program resident at `f6fbb40`, and 86 MB here, but 83 MB from a fresh copy of
  the same `f6fbb40` file, probably for how the kernel had cached it. Its other memory differed by 1 MB. So 13 MB of a gap of 13 to 28 may be no doing of the
  code, and **it is still not known whether the fixes made this worse.** Either way the budget leaves too little room.
- **P5.** 906 snapshots showed lost commits before a decoder had connected. That is [the same open bug](bugs/documented-lost-commits-after-restore.md).

G19 was kept this time. Every other verdict in the table above is the same, and the same promises were not checked. G12 met two leaders that were cut off, and P23 two failovers.
The worst lag with no fault was 5.67 s, just before that stall, and otherwise 1.02 s. Behind PostgreSQL it was 0.43 s, and the longest wait for a lock 0.32 s.

Scripts for single faults, beside these runs, found that [a change of `--read` can still cost a subscriber its slot](bugs/decoder-drops-a-subscribers-slot.md), or leave ours behind.

## The simulator, and each bug's own script

| Commit | Seeds | Verdict |
|---|---|---|
| `3e74718` | 8200000..8210000 | One failed, on [a bug that is open](bugs/replica-refuses-while-it-replaces-its-store.md). Later code plays that seed another way, and it passes. |
| `82128ea` | 8300000..8320000, stopped after about 19,000 | Two failed, on [a fix that was then undone](bugs/rolled-back-job-leaves-a-quota-used-up.md). |
| `620a1ac` | 8300000..8320000 | All passed. |

Undoing that fix is the only change to the product after `82128ea`, and the checks from outside were not repeated for it.

At `82128ea` the 211 outside scripts, each of which had shown a bug at `f6fbb40`, gave 122 kept and 89 broken. Those of every fixed bug were kept.
So were those of two open ones: [a race](bugs/lossy-failover-with-a-decoder-lost-shows-lost-commits.md), and [one that has other forms](bugs/join-using-shows-the-wrong-side.md).
At `620a1ac` the 66 of the worst bugs were kept again, and the 11 of them that can be told to read the physical WAL were kept that way too.
