# Judging the second front end

- **Topic:** Behind PostgreSQL

**Problem.** A decoder of our own can be wrong in ways that PostgreSQL's is not, and a copy of a table hides the mistake.

**Three judges.** Stories in `postgres_source/wal` each set one trap, and most assert that no copy was taken. `make front-ends` follows one
source both ways through random work and crashes, and compares after each commit. And `READ=wal` turns every older test on the new front end.

**Results.** The stories pass on PostgreSQL 14 to 19. No run has lasted the hour that `--read auto` waits for, so that still means `pgoutput`.
Replicas had `--seal-size 0`, because of the last bug below, except in the runs of 13 minutes and the migrations.

| Run | Outcome |
|---|---|
| Both front ends, on 15, for 28 and 13 minutes | 55,529 tables compared through 136 crashes, and none differed |
| The same on 19 | 43,660 through 153, and none differed |
| The upheaval on 15 for 28 minutes, and on 19 for 13 | Passed, with 170,689 answers through 948 faults |
| The upheaval on 19, with two decoders | **Failed** after 16 minutes: see below. Its 40,276 answers, through 326 faults, were right |
| 54 migrations and awkward tables, judged from outside, on 19 | 45 flowed, 3 cost a copy of one table, 6 were refused, and none was wrong |
| An outside check of the promises under faults, twice for 90 s | Passed, but for PostgreSQL showing two of its own commits in another order than it logged them |

In that upheaval the *source* failed a `VACUUM FULL`, with "missing chunk number 0 for toast value". PostgreSQL's bug 18351 has that symptom, when
its horizon goes back. We have not shown that this was that bug, nor that our sessions had no part in it. The parser's fuzz target has
run only as `make test` runs it, and not under libFuzzer.

**What they found.**

- A new physical slot begins at the last checkpoint. If that was further back than `--max-source-wal`, the decoder dropped the slot and
  made another for ever. It now moves the slot on at once.
- `DROP DATABASE` takes a logical slot with it, and leaves a physical one to keep WAL for ever. A run of 54 migrations, each in a database of its
  own, ran out of slots. Such a slot is now dropped by the next copy or `source remove` on that server.
- A large update followed by a `TRUNCATE` cost a copy, for doubts about rows that were gone.
- Replicas died folding the table of settings into a segment, behind either front end. Its keys may begin with one another.

**Older tests that are about `pgoutput` alone,** and fail with `READ=wal`: those of the publication and its trigger, of a standby as the source, of
types that we cannot print, of generated columns that are not sent, of how a logical sender waits, and those that expect a job which adds a
column to stream.
