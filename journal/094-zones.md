# Not reading a row twice

- **Topic:** SQL
- **Superseded:** By [174](174-scans-by-column.md), which scans segments with no cache of columns.

**Problem.** A count and sum cost 1.4 times the processor time of a PostgreSQL standby ([entry 76](076-full-scans.md)).

All figures are from 32 shared cores at a load average of 30 to 280. The same query's processor time moved by up to a factor of two,
and wall times meant nothing.

**Where the time goes,** for rows of 330 bytes: LZ4 12%, copying from the page cache 4%, checksums 2%, decoding rows 4%, and our own
walk with its visibility rule 4%. RocksDB charges each block that it does not cache to the cache all the same, for 11%. Most of the
rest is its iterator. Nothing that we could trim would close the gap.

**Options.** The figures are medians of nine runs taken in turn, in ms of processor time for 2M rows.

| | 330 bytes | Three integers | A read by key, in µs |
|---|---|---|---|
| As it was | 788 | 432 | 47 |
| Read-ahead of 32 kB | 799 | 398 | |
| Read-ahead of 128 kB | 873 | 338 | |
| Blocks of 32 kB, not 8 | 698 | 355 | 63 |

Read-ahead is lost in the noise. Larger blocks give scans a sixth at most, and cost every read by key a third. Neither was kept.

**Chosen: keep the decoded columns.** Entry 76 set this aside, as too large and too soon stale. Both objections shrink:

- *Stale.* A table is cut into up to 512 zones, and a commit stamps only those that it writes. An open job stamps nothing, so the
  invoices stay good all night. Its commit stamps the range that the store already keeps for the sweeper, so it costs the same
  at any size.
- *Large.* Integers are packed, so an amount under 100,000 takes 17 bits and not 64. The cache has up to half of the reports' budget,
  and only while no query wants it. A table that does not fit keeps a part there. Long text is not kept.

It is exact because a stamp comes before its commit is published: two snapshots that are both at or after a zone's stamp have no
commit between them that wrote there. The store's random histories check that, crashes included. Stamping a row takes about 2% of
the applier's time (39 samples of 2,049), and only for tables that a large report has read. Cutting a table of 2M rows took about 5 ms.

**Measured** with `scripts/aggregates.sh`, once each: ms of processor time for 1M rows on four cores, Freshet / PostgreSQL 19.

| | Settled: first | again | A row in 10,000 changed each time | Just rewritten: first | again |
|---|---|---|---|---|---|
| 330 bytes: count and sum | 700 / 340 | **30** / 426 | 643 / 456 | 2,250 / 710 | **116** / 936 |
| GROUP BY | 700 / 360 | **306** / 543 | 753 / 563 | 1,660 / 630 | **210** / 966 |
| sum of text lengths | **960** / 1,330 | **873** / 1,516 | **1,120** / 1,746 | **1,660** / 1,800 | **1,623** / 2,260 |
| three integers: count and sum | 290 / 170 | **10** / 176 | 400 / 190 | 630 / 470 | **20** / 593 |
| GROUP BY | 310 / 160 | **30** / 243 | 413 / 293 | 640 / 580 | **33** / 356 |

Freshet's figures are the whole replica's, so those just after the rewrite may include its compactions.

**Still a miss:** the first report after a job, and every report on a table that is written all over, as the orders are. Those read
the store as before. Files by column would help the first, and patching a kept zone with the rows changed since would help the second.
