# Judging the second front end

**Problem.** A decoder of our own can be wrong in ways that PostgreSQL's is not, and a copy of a table hides the mistake.

**Three judges.** Stories in `postgres_source/wal` each set one trap, and most assert that no copy was taken. `make front-ends` follows one
source both ways through random work and crashes, and compares after each commit. And `READ=wal` turns every older test on the new front end.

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
