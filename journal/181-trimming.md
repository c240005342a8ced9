# Not folding what a job has just written

- **Topic:** The store

**The problem.** With sealing in place, a row of a job in key order cost a replica 5.3 µs, against a target of 3. The stagers took 2.1, and
the fold 2.5: it decoded every row that the job had just sealed, and encoded it again, in order to drop the old rows and to fill in the
tenth that the job had rolled back.

| Option | µs a row | Bytes | |
|---|---|---|---|
| Fold everything | 5.3 | 253 | Leaves one layer, which scans read fastest |
| **Trim:** read only the keys of the job's segments, and rewrite the earlier ones without what those hide | 3.6 to 3.9 | 182 | Leaves two layers |
| Copy compressed pages from one file to the next | | | Not built. Every gap that a rollback leaves would cut a page in each column |

A trim is a merge with the collector of a compaction: it sees only some versions, so it keeps delete markers. It is chosen when a job has
several segments that hardly overlap, and has replaced four fifths of what lies beneath. Each night's trim takes in the last one's
survivors, so layers do not pile up. Three things had to change with it:

- **Overlap** was the bytes outside the largest run, and each sealed segment is a run. It is now the least that must go for none to overlap.
- **A rollback** had all of its transaction's segments rewritten. Now their positions are read, and only those that hold a cut row are.
- **An old reader** made the fold write both generations, and later again. A trim just waits for it, and the table is not folded meanwhile.

Scans must merge the two layers. So the rows that they merge count towards a fold, as RocksDB's rows do: about three full scans buy one.
**A table that is scanned that often still costs the 5.3 µs in the end,** and a little more.

## What is left

We missed both targets, 3 µs and 5. In key order the stagers take 2.1 µs, the trim 1.0, and the lanes 0.3. Nothing in the profile stands
out: zstd is a quarter of it, page faults a tenth, and comparing keys that are out of cache a tenth. The same binary took 1.3 µs to
seal a loaded row in one run and 2.0 in others, on shared hosts.

A job in random order costs 8.4 to 9.0 µs, because most rows are encoded three times: sealed, merged once 64 runs overlap, and folded.
Letting 128 overlap would spare the merge for a job of 4M rows and for no larger one, and would slow reads after the commit. We left it.
