# 217. The long runs at the end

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
[a bug in 15.18 that we have not got round](bug-migration-done-again-costs-a-copy-of-all.md), and the writers do roll migrations back to savepoints. The WAL had been recycled by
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

**`spool` failed** within three minutes, at [a chunk that belied its entry](bug-spool-chunk-that-belies-its-entry-panics.md). With the fix, and that input in its corpus, it passed 498,938 executions
in ten minutes. So did `pgoutput` 492,779, after its conversion of text had changed.
