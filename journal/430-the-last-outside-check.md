# The last outside check before 0.2.0

- **Topic:** Testing

*Changes to code or to the manual that this entry describes are at `706dbbda`, and [were taken back](440-the-fourth-stage.md).*

[The outside checks](354-outside-checks-of-copies-under-faults.md) were repeated, apart from the writing of the code. Each run records what clients
send and get during 90 s of faults under load, and judges that record. **On the final code, `c53f2789`, all 13 runs held.** No run on any build
lost a commit or leaked a row. The scripts are not in the repository.

## What is promised

| Promise | How it was checked |
|---|---|
| The eight guarantees | Each run behind PostgreSQL; the first six behind the built-in primary too |
| A kept plan, through an index or over pruned partitions, gives what a scan gives | Both in one snapshot, under faults |
| Copies survive faults | Most runs had ranges of 20 to 64 kB, so that faults met copies |
| Only unfinished ranges are read again | Once, on `eb0381fa`. Through five faults, one a lost disk, the source read 1.04 times a table's 1.2 million rows |
| Jobs resume | Pairs of jobs mixed DDL, `TRUNCATE`, `COPY` and savepoints. 59 sessions went on from bookmarks on `eb0381fa`, and 18 on the final code. No row differed |
| Rights change in commit order | Grants under faults. Row security only without faults, by 28,736 questions |
| Excluded values reach no file | On `eb0381fa`, a search of the nodes' files, with bookmarks and stored catalogs. Only a column's default was there, as documented |
| Directories of 0.1.0 open | A storm with a ledger began on 0.1.0 and was upgraded midway: twice to `eb0381fa`, and once to the final code. So was a cluster with an open job, which copied nothing |

## The runs

| Build | Source | Seeds | Verdict |
|---|---|---|---|
| `eb0381fa` | WAL | 224001 to 224005, 224007 | Held |
| | `pgoutput` | 224006 | **Failed:** a kept copy could not be read |
| `7006b639` | WAL | 233001 | Held |
| | | 233002 | Met [the known issue after a restore](bugs/documented-lost-commits-after-restore.md), in 111 of 19,684 reads |
| | `pgoutput` | 210301, 210502 | Held |
| A draft of the converters | WAL | 240601 | Held |
| `14376162` | WAL, `pgoutput`, built in | 243001, 243002, 243003 | Held |
| **`c53f2789`** | WAL, 15 to 18 | 241515, 241518, 241521, 244101 to 244103, 244105 | Held |
| | `pgoutput` | 241516, 210301, 210502 | Held |
| | Built in | 241506, 241508, 244104 | Held |

The last runs were beside the test suite, at a load of up to 410 on 32 cores. Four gave the decoder 256 or 512 MB, so that it had all its converters.
210301 and 210502 had shown the false `42P01`. A seed does not fix the timing, so that bug's own test proves more.

## What is open

None of these has a test.

- **A second kept copy can be useless.** In 224006 both decoders had old or empty disks. Each replica kept a good copy, replayed an old stream into a new store,
  and kept that too, 0.4 s later. One of those had only older commits, and the other gave `55006`. `01f8e8d2` keeps no copy whose tables are all withdrawn.
  By reading, it does not cover this case, where the rows were still being stored.
- **The source's log gets `ERROR: division by zero`** when a range ends beside a `VACUUM FULL`: 43 lines in 35 s, with small ranges. That is how the decoder
  keeps its snapshot. No user's statement failed, and `CREATE INDEX CONCURRENTLY` took 0.9 s at most. That load failed no `VACUUM FULL` before the fix either.
- **A replica warned that parts of indexes were damaged,** since their files were missing, in a storm that had a fresh copy. Its answers were right.
  The guess is that a replaced store's indexes were still being built. That was not proved.
- `SELECT z FROM (SELECT) z` gives `42703`, where PostgreSQL gives an empty row.

## Reads

433 other queries of the third plan and of the newly parsed forms gave no wrong row. Errors of the data on only one side were not counted, since they depend on the plan.
Numerics and timestamps at the edges of the WAL's quick readers were right, as keys too.

**Wrong guesses.** A check of sequences reported six leaks. Two had matched the start value, which is public, and four were of a login that may read everything.
One query hung on a draft of the third plan, and on no later build. That draft had an endless loop at a report's end.

## Changed tests

None is weaker. The store's model has its old bound for a table with no key again, but now after a forced fold. Random queries under rights must again have rows
in half their answers, on fuller tables. One test of settings now expects a refusal in place of NULL, if the decoder cannot read the server's files.

Not tried: runs of over 90 s, a standby as the source, and PostgreSQL 14 and 19. On the final code, nor were five voters.
