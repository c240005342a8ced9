# Does the disk grow from night to night?

- **Topic:** The store

**Problem.** Every night rewrites every invoice, and a replica's folder had been seen to grow by 0.2 to 0.8 GB a night. That
could be logs filling towards `--retain`, or shadowed versions that nothing collects.

**Measured** with `scripts/three-nights.sh`: 1M invoices, 5,000 small transactions a second on recycled keys, `--retain 64MB`,
and the store apart from the rest of the folder. The table has the replica's figures, in MiB, from a shared machine.

| Night | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Store, 10 s after the job | 195 | 203 | 452 | 368 | 202 | 537 | 367 |
| Store, once its size has settled (another run) | 197 | 203 | 205 | 196 | 200 | | |
| Logs, in that run | 49 | 77 | 94 | 94 | 95 | | |
| Resident memory, in that run | 176 | 234 | 234 | 235 | 236 | | |
| A billing report's median, in ms (first run) | 124 | 65 | 65 | 50 | 51 | 67 | 55 |

The primary's settled store was 198, 203, 196, 203 and 196. In the second run reports took 52 and 45 ms, and then 350 to 510,
while others took the machine's load average past 100; reports run at low priority, so those three say nothing.

**Nothing lingers,** and the store needed no change. Logs grow until they reach the cap and a segment or two. The first row is
the other way to be misled: the sweeper starts up to 10 s after the commit, and until it ends the store holds both nights'
versions and the compaction's output. So the script waits, and **a disk needs room for nearly three times the rewritten
table**: 537 against 200 is the most that we saw.
