# A copy's ranges in the store

- **Topic:** The store

**The problem.** [The model](315-a-model-of-copying-in-ranges.md) gave the replica three rules: answer only after every range, drop no
delete until then, and never let a staged copy of a key replace a kept one. The store broke the last, since all copied rows had position 1.

## A position for each range

| Option | Why not |
|---|---|
| Keep a range in staged segments until it commits | Wide rows, and a table's few last rows, go to the engine |
| Number the ranges in their rows of `COPIES` | Stagers run ahead of the applier, and have not seen that row |
| Put the number in each run | A change to the stream, and to everything that reads it |
| The transaction's id less the table's | A terabyte of log outgrows the 2^32 positions that are sure to lie beneath the stream's |
| **The transaction's id modulo the table's** | Built |

Two ranges share a position only if they began an exact multiple of at least 2^32 - 2 bytes apart. That does harm only if they also
have a key in common, and a crash of the source then takes back the commit that moved it. Nothing stored has changed its form.
[Entry 371](371-what-ranges-left-open.md) has since ruled that out.
Merges, scans and probes needed no change: they already take the highest position that shows.

## What else it took

- **A row that outlives its range.** A decoder that is killed cannot delete its ranges' rows. So a range's row counts only while its transaction is open.
- **The vacuum counts a delete in `COPIES` as a copy under way,** until that is behind its horizon. A compaction, whose horizon may be newer, can have
  dropped the row beneath it. The old code had that race too; it was found by reading.
- **A snapshot lists 64 tables that are being copied, and looks up the rest.** Each range's commit has the list read again, which would be quadratic in a first copy.
- **A base backup checks its own checkpoint for overdue commits.** The check before it left a moment open, and with ranges nearly every commit is overdue for a moment.
- **Copies go last,** in feeds and among stagers, so [no job waits for one](bugs/job-waits-behind-another-tables-copy.md). A replica has one more stager for copies
  for each gibibyte of memory, up to six. What those gain was not measured.

The store's model test now copies a table in four ranges that repeat keys, one of which aborts with other values.
