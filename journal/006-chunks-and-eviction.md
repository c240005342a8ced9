# Chunk size, chunk age, and what the reorder buffer evicts

- **Topic:** Logs and the stream

## The problem

What the reorder buffer holds at a commit must still be spooled, sent and staged before that commit can show, so it should
hold little. But every chunk costs a write, an index entry and a message for each follower, so chunks should be large. And
300 or 3,000 transactions must share one budget.

## Size: 1 MB before compression

The leftover at a commit is at most one chunk and the primary's last run. A store stages at least 100 MB/s, so 1 MB is under
10 ms for one job, and 300 jobs that commit together leave at most 300 MB. A 20 GB job makes 20,000 index entries. These
figures come from arithmetic; other sizes were not tried, since no profile has shown a cost per chunk.

## Age: 200 ms

PostgreSQL streams only under memory pressure, so a whole budget may be unsent at the commit. With an age, a transaction
that writes slowly is at most 200 ms ahead of its spool. A shorter age would gain nothing: the primary logs in runs of 256 kB,
and its last, partial run arrives with the commit whatever the decoder does. That also puts a floor under the size of a chunk.

## Eviction: the largest, down to three quarters

- *The oldest.* Age does that already, and the oldest may be tiny.
- *The largest, until just under the budget*, as PostgreSQL does. Every further record then evicts again, and needs a heap
  to find its victim.
- **The largest, down to a low-water mark.** One sort pays for many evictions, so there is no heap to keep up.

## A wrong guess

We expected eviction to be what keeps the decoder within 256 MB, and gave the buffer a third of what is left after overheads.
It has turned out to be a safety net. The buffer holds compressed runs for at most 200 ms, and the primary cannot make 50 MB
of them in that time. With 300 jobs at once the decoder's whole process peaked at 54 MiB, and with 3,000 at 52 MiB. To see
an eviction at all, the test has to switch off the limits on size and age.
