# Reads amid a fold

- **Topic:** The store

**The problem.** In a night on separate machines, a report of 30 ms took 2 to 17 s, half a minute after 300 jobs had committed, while the vacuum folded their rows.

## The cause

Three things met.

1. A slow job's rows go to the engine, and a fold leaves a tombstone for each. They stay until it ends, or has passed 512 MB.
2. A seek in the engine steps over every tombstone up to the first live version, or the cursor's bound. Every stretch of a scan had the bound of the whole scan, so the cost was stretches times tombstones.
3. A report on 100,000 rows built the image of a region of a million. The first try, just after the commits, was refused for its size. The next comes 30 s later, which is when the fold runs.

Four runs behind PostgreSQL, with 150 jobs of 20,000 rows in tables of 12 and 32 million, did not show it: the worst report took 0.46 s. On one machine the fold was over within 5 s, before the second try.
It showed once a test held the fold still, and counted what RocksDB stepped over. **The 17 s itself was not reproduced.**

The same count found the mistake in every reader of a range: pages of a scan by row, the borders of a parallel scan, and the first or last rows after a key. A backward cursor had no bound at all.

## Options

| Option | Outcome |
|---|---|
| Compact every 128,000 tombstones | Each compaction forces a flush, and merges the first level of every table. A scan by row would still pass each tombstone dozens of times. Reasoned |
| Delete ranges in place of keys | A range would take the versions that were written after the step read it. Reasoned |
| Move a live cursor's bound | RocksDB allows it, and its safe wrapper does not |
| **End each cursor near what it is wanted for** | Built. A stretch has its own end. Other readers take a *window* from the keys that the folded segments' summaries have |
| A small report surveys only its own range | It must still read that range twice, unless many segments overlap. Not built |
| **A query builds no image of over twice what it reads** | Built. It merges by key, waits at most 2 ms for the region's lock, and the marker builds the image |

## Figures

`reports_while_many_jobs_are_folded` in `store/tests/store/amid_folds.rs`: 32 million rows, of which 150 jobs rewrite 3 million. Reads take 100,000. Processor time of one thread, from one run each on a crowded machine.
RocksDB's own compactions clear some tombstones meanwhile, so the two runs did not meet the same.

| | Before, ms | Tombstones | After, ms | Tombstones |
|---|--:|--:|--:|--:|
| The first report after the commits | 172 | | 86 | |
| A report amid the fold | 890 | 1,970,000 | 32 | 74,000 |
| The same, in key order | 83 | 122,500 | 38 | 100,000 |
| Ten rows from a key on, amid the fold | 340 | 626,000 | under 0.1 | 0 |

The first row is the rule for images alone, and the third and fourth the bounds alone.

## What is left

- A read still passes the tombstones within its own range, at about 0.3 µs each. That is less than the rows cost before the fold.
- Where a fold has dropped all rows of a range, as after a purge, no segment gives a window.
- A table that is swapped in just after `ADD PRIMARY KEY` waits for its copy, which is no matter of the store.
