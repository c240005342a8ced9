# The job and the target

- **Topic:** The job, and the idea

Tidewater Freight's order database commits 40,000 small transactions a second. Each night one
billing transaction rewrites 60 million rows, about 20 GB, opens 5,000 savepoints and rolls some of
them back. Twelve replicas in three regions answer reports, and must not stop being fresh for that.

## Why this is hard

A replica has to show commits in the primary's order. Whatever work is left when the billing job
commits therefore delays every commit behind it. PostgreSQL's logical replicas do nearly all of the
work then. In trials made before this project began (PostgreSQL 19, one machine, 10,000 small
transactions a second), the worst lag was 9 s after a job of 0.25 GB, 34 s after 1 GB and 79 s after
2 GB. A physical standby stayed near 0.1 s, but it was sent twice the bytes, and it must be the same
version and layout as its primary.

## The number

Time from a commit's acknowledgement until the slowest replica shows it: the worst case, and the p99
of the worst minute, with the huge commit included. A figure counts only if every answer was right,
commits were durable, the offered rate was held, reports kept running, and the job was not slowed
down to help.

**Target: at most 1 s, whatever the size of the transaction**, for as long as disks and links can carry
the rate of change, and within a fixed memory budget.

## The arithmetic that shaped the design

| | Rows a second | Bytes a second |
|---|---|---|
| Small transactions, three rows each | 120,000 | about 15 MB |
| The job, spread over an hour | 17,000 | 5.5 MB |
| The job, all in the second after its commit | 60,000,000 | 20 GB |

Spread out, the job is a seventh of the ordinary load. Left to the commit, no machine can do it in a
second. So making the apply faster cannot reach the target; only doing it earlier can. That leaves
three things to arrange:

1. Rows must leave the primary while their transaction is open.
2. A replica must be able to store them without showing them, and without locks.
3. Commit, abort and savepoint rollback must cost the same at any size.

The classic design, which does the first and applies at commit, is built first and kept, so that every
later claim has something honest to be measured against.
