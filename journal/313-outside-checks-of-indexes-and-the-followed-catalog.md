# Outside checks of indexes, and of the catalog from the WAL

- **Topic:** Testing

Someone who had written none of the code extended [the outside checks](271-outside-checks-after-the-last-fixes.md), and ran them with new seeds.
**No acknowledged commit was lost, and no wrong row was shown, beyond [the known issue](bugs/documented-lost-commits-after-restore.md) after a restore or a lossy failover.**
Once, a standby decoder did not refill itself. That is not mended, and has no test.

## What is new in the checks

Nearly every table of the load has a secondary index: btree, GIN, partial or on an expression. In one snapshot, readers compare a kept plan through an index, or over pruned partitions, with a scan.
With `--read wal`, two tables have no replica identity. One writer truncates and loads, rewrites, and swaps in `CREATE TABLE AS`, under savepoints and two-phase commit.
A falsified answer of each new kind but pruning was put in a record, and each was caught.

## The last build, `f0a8cba0`

Each run had 90 s of faults, with its data in memory, beside the test suite. Behind PostgreSQL there were 204 faults, 97,970 commits and 119,442 snapshots.
35,065 indexed reads and 2,050 pruned ones equalled their scans; 99% of the sampled plans named an index. The worst lag in a calm period was 0.44 s.

| Source | Faults | Seeds | Verdict |
|---|---|---|---|
| 17, `auto` | Of replicas, so that the catalog stays followed | 183521 | Held |
| 15 and 18, `wal` | Gentle | 183512, 183514 | Held |
| 15, `auto` | All, two decoders | 183515 | **`freshet verify` failed**; see below |
| 18, `wal` | All, two decoders, the older load | 183504 | 20 reads met the known issue |
| 18, `wal` | Restores, lossy failovers, decoders' disks | 183518 | Held |
| 18, `pgoutput` | All, two decoders | 183516 | Held |
| 15, `pgoutput` | Restores, lossy failovers | 183517 | 7 reads met the known issue |
| Built in | All; power and damaged disks | 183506, 183508 | Held |

The 26 newest scripted cases were kept. The 201 older ones, and 11 of the 21 usual runs, were not repeated on this build.

**The standby that did not refill.** The active decoder was taken over, and the source then stopped for 17 s. The former active one had to refill, and its partner refused:
"it does not hold the start of transaction". It still had no stream when the run ended, 10 s later. A repeated reason is not logged, so it was probably trying again and again.
Earlier in that run, the same refusal had passed in 0.2 s. `freshet verify` took this decoder for the active one, since both name the source as their upstream. Both replicas equalled the source.
The cause was not found. `Stream::oldest_point` and the refusal in `feed.rs` are where to look.

## Earlier builds

Thirteen runs with faults were made on two builds from before the last fixes, with data on a shared disk, at a load of 250 to 420. Ten held:
173011 to 173016, 173019, 173101, 173204 and 173218. The other three failed in the same three minutes, and count as failed.

| Seed | What failed | Why |
|---|---|---|
| 173215 | Replicas fell 74 s behind, and did not catch up in time. So a `REVOKE` was late, and the kept copies went unread | All four nodes reported waiting for the disk nearly all the time |
| 173018 | A lag of 19 s; 12 refused connections | The disk again. The setup used up the 15 s allowed for a first start |
| 173017 | Two logins on the source timed out; 6 reads met the known issue | Probably the disk. No wait for a lock of ours was seen. Not proved |

All 227 scripted cases were kept with `pgoutput`; two of them only once they were run from the project's root, as they must be. With `--read auto`, 172 of the 177 that use PostgreSQL were kept.
Four assume `pgoutput`. In the fifth, PostgreSQL's own standby did not start in time.

## What reading the code found

- **Rows that row security guards reached the spools**, in three new ways, once the catalog was followed. That was mended before it landed. [One form remains](bugs/job-that-enables-row-security-spools-its-rows.md).
- A `TRUNCATE` that was a savepoint's first write, of a table that was locked already, cost a copy. Failures of the sender that reads the catalog's pages counted toward a whole copy. Both got fixes.
- Open: each rollback of DDL scans the transaction's whole overlay. 10,000 blocks that each altered a table took 20 s of the decoder's time, against 5 s with no blocks, on a partly optimised build.
- Open: a function with a body of 32 MB took a decoder from 63 MB to 74 MB, where it had 64 MB.
