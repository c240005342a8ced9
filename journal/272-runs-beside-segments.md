# Index runs beside segments

- **Topic:** Indexes

## The problem

Replicas had no secondary indexes, and a lookup by e-mail was 1,800 times slower than on a standby. Applying had to stay a
blind write, and a commit had to stay free. The aim was 5 µs for a probe and 10 µs for a row.

## The design

An entry is only a *candidate*, checked at the reader's snapshot. SQL says what an index means, through one trait, and the
store knows only bytes. Each segment gets a run of (entry, version's number): a static B-tree of 4 kB blocks, and a Bloom
filter of every prefix of whole columns. Inner blocks hold ranks, so an estimate is two searches and a subtraction.

**Runs are merged, eight at a time.** The first plan was one run for each segment for good, and a second level of filters
past a thousand. A throw-away program had shown 5 µs for 76 segments and 140 µs for 3,000 with filters, and 32 and 2,600 µs
without. But a range has no filter, a filter that is not cached costs a read for each segment, and fifty indexes of 5,000
segments are 250,000 files. Merged, 76 segments have six runs and 3,000 have eighteen. A merged run has no filter, since
one cold leaf costs what one cold block of a filter does. A segment that is gone is skipped by its number, until half of the
run is such, or the skipping has cost as much as a rewrite. An open transaction's runs merge only with each other.

**A row comes once, with no set of rows seen.** A version may be in two segments after a replay, or in a segment and the
engine during a fold. It has one owner among the segments that the probe began with, and only that one's candidate counts.

**A fold indexes its output before naming it.** Otherwise each fold would leave probes eight segments to scan. A sealed
segment is named first, because a commit may be waiting for it.

## Numbers

`index_costs::a_job` at `c366a1f6`: 10M rows in 76 segments, five indexes on random integers, files in memory. Processor
time, one run, on a machine with more work than cores. Segments had no row pages yet.

| | Keys in order | Scattered keys |
|---|--:|--:|
| Sealing, for a row | 0.58 µs | 0.80 µs |
| All background work, for a row | 1.8 µs | 1.8 µs |
| From the commit until all is indexed | 114 ms | 120 ms |
| Bytes for an entry | 8.2 | 9.1 |
| A probe that finds nothing | 4.7 to 6.5 µs | 3.4 µs |
| One that finds five cached rows | 39 µs | 190 µs |
| Five rows from anywhere | 481 µs | |

So the probe was at its aim, and the rows were not. The 190 µs are seeks in overlapping segments for a newer version, which
now ask each segment's filter of keys first. The 481 µs are Parquet's pages.

## What went wrong

- **Building was guessed at 9 to 16 ns an entry,** from sorting bare integers. It is about 150, and 90 more for the merges:
  rows must be decoded, entries are strings, and blocks are written. Five indexes cost three times what sealing does.
- **No file was synced at first,** since checksums find whatever a crash has torn. The model test then met probes that gave
  up half way after a power cut. Syncing every run would be wasted on the many that are merged within a second. So a run is
  synced once it has lasted five seconds, and only then gets the footer without which no later process uses it.
- **A probe's scan of the engine could miss a row** that a fold moved between its look at the segments and its cursor. This
  was found by reading, before it landed. Such a probe now begins again.

## What is left

Matching runs with segments takes a step for each segment, once after each change of a table's segments. That is an estimated
millisecond at 5,000 segments, and 17 ms at a terabyte. A base backup carries no runs.
