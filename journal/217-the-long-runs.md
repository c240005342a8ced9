# The long runs at the end

- **Topic:** Testing

They ran side by side at `9e84e1cc`, fully optimised, behind PostgreSQL 15.18 unless another is named. The machine has 32 cores, and its load average was
mostly between 200 and 350. So an hour holds fewer commits than it would on a quiet one.

**`make upheaval`, an hour behind each front end.** All four came to the end of the hour, which none had before. **One then failed.**

| Front end | Seed | Decoders | Commits | Answers | Refusals | Faults | Copies of a table | Sender failures | Longest wait | Verdict |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `pgoutput` | 21701 | 1 | 57,325 | 34,783 | 16,038 | 770 | 3,002 | 72 | 10 ms | **Failed:** a second whole copy |
| `pgoutput` | 21701 | 2 | 55,542 | 34,102 | 10,611 | 755 | 3,154 | 100 | 12 ms | Passed |
| `wal` | 21702 | 1 or 2 | 52,225 | 38,235 | 6,968 | 703 | 4,926 | 0 | 18 ms | Passed |
| `wal` | 21702 | the other | 54,388 | 39,835 | 8,288 | 760 | 4,678 | 0 | 11 ms | Passed |

No answer was wrong, no statement on the source failed, and `verify` agreed, in the run that failed too. In its 56th minute the sender failed three times with "unexpected
duplicate for tablespace 0", twice without streaming, and all tables were copied. That is the message of
[a bug in 15.18 that we have not got round](bugs/migration-done-again-costs-a-copy-of-all.md), and the writers do roll migrations back to savepoints. The WAL had been recycled by
the end, so the transaction itself was not seen. The test is as it was, and behind 15.18 a long run can fail in this way again.

The other 170 failures of the sender cost no whole copy: 106 of "unexpected table_index_fetch_tuple call", 40 of "could not map filenode", 20 of "pg_attribute catalog is missing",
and 4 of "could not open relation".

**A second seed behind `pgoutput`, 21705, for 40 minutes, failed in the same way,** again with one decoder, in its 30th minute. So behind 15.18 this work meets that bug about once in
100 minutes of one source. With one decoder and with two, it had 37,917 and 37,497 commits, 23,224 and 22,994 answers, 542 and 497 faults, and 53 and 56 failures of the sender. None of
those answers was wrong either.

**The other judges,** for an hour unless another time is given. All passed.

| Run | Seed | What it did |
|---|--:|---|
| `make upheaval SCHEDULE=histories`, with one decoder behind 15 and two behind 18 | 21703 | 1,334 upheavals in 912 rounds, with 749 whole copies. 154,975 states, of which the source lost 10,737; 153,872 answers and 13,896 refusals |
| The same for 35 minutes, at `bf892697` with the fixes that `53186e81` ends, less optimised | 21707 | 752 upheavals in 513 rounds, with 451 whole copies. 100,688 states, of which the source lost 6,674; 98,567 answers and 4,705 refusals |
| `make front-ends` | 21704 | 55,967 tables compared in 131 rounds, through 146 crashes |

**Every fuzz target, five minutes each,** with the code of `9e84e1cc`, at the first level of optimisation and with overflow checks.

| Target | Executions | Target | Executions | Target | Executions |
|---|--:|---|--:|---|--:|
| `frame` | 643,859 | `columnar` | 31,530 | `wire` | 216,065 |
| `row` | 499,192 | `peer` | 164,427 | `value` | 129,990 |
| `segment` | 291,796 | `pgoutput` | 192,405 | `copy` | 84,065 |
| `control` | 190,852 | `pgwal` | 194,112 | `sql` | 418,056 |

**`spool` failed** within three minutes, at [a chunk that belied its entry](bugs/spool-chunk-that-belies-its-entry-panics.md). With the fix, and that input in its corpus, it passed 498,938 executions
in ten minutes. So did `pgoutput` 492,779, after its conversion of text had changed.

**An hour of `make upheaval` through `pgoutput` behind 18.7,** seed 21706, with the fixes that `53186e81` ends, passed with one decoder and with two. They had 66,819 and 64,836 commits,
812 and 834 faults, and 52 and 46 failures of the sender. They had 45,840 and 56,382 answers, but 90,378 and 46,700 refusals, far more than behind 15. Why was not traced.

**The simulator** did not reach the 100,000 seeds that were meant, for want of processor time. None failed of about 24,000 from 12000000 at `9e84e1cc`, 500 from 13000000, and
about 31,000 from 12100000 at `d55b878b`. Both long runs were stopped by hand, and none had `--reckless`.

**One job of 60 million rows, or 20 GB, in 5,000 savepoints,** at `0b3e400a`, behind one voter and beside 2,000 small commits a second. Half way, one of two replicas and one of two
decoders were killed, and each was started five seconds later. The job took 650 s. Every report was right, and `verify` found both replicas equal to the primary. With the default
budgets, the decoders' peaks were 43 MiB at most, the replicas' 335 and the primary's 1,347. The worst lag of the replica that stayed up was 210 ms.

**The tests on a disk in memory.** With `TMPDIR=/dev/shm` three tests of the store failed now and then, which they never had on a slower disk. One showed
[a bug](bugs/garbage-deleted-by-name-keeps-its-room.md). The other two were wrong, and were changed:

- `parts_cover_their_range_and_are_of_like_size_however_the_keys_cluster` filled the memtable whose rows it wanted split, and raced with the flush. It now asks at 2,000 rows, and goes on as before.
- `a_wide_value_that_is_garbage_deleted_or_replaced_gives_its_room_back` wanted of one compaction what the engine promises of a compaction and a sweep. It now sweeps, and
  `the_compaction_that_drops_a_head_drops_its_pieces_with_no_sweep` holds what that would let pass.

At a load average of over 500, `a_crowd_takes_turns_at_wide_rows` once got no reply within its two minutes, and `every_script` did so three times at 350 to 530. Both are as they were. Slowness
is the likely cause, but was not proved.
