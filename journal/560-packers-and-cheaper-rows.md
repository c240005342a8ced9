# Packers, rows with no `Value`, and a commit that reuses its memory

- **Topic:** Behind PostgreSQL

## The problem

A backlog drained at 0.4 to 3.3 times a standby's replay, and one thread of the decoder was the limit for every shape of load. That thread read
the socket, cut and summed the records, converted the rows, ordered the transactions and compressed the runs. These two steps make its work smaller.
[561](561-workers-on-slices.md) moves most of the rest to other threads.

## What changed

1. **Packers.** A run takes as many positions as it has bytes before compression, so nothing after it depends on the compressed bytes. The translator
   leaves runs plain, and packers compress them on the frame's way to the node. They also make the commit log's frame, which the node's thread used to build again,
   compress, and at once decompress to learn its records. A frame under 64 kB crosses no thread. Records within a page are no longer copied, and stored scalars need no `Value`.
2. **Fields and commits.** Stored, binary and printed scalars go straight to a row's fields, so the WAL, copies and `pgoutput` share one way. A small transaction
   reuses the buffers and the ledger of an earlier one, and its changes are copied into the frame with no `Bytes` between.

`jsonb`, arrays, intervals, addresses, opaque types and numerics of over 16 digits still make a `Value`, and so does all text of `pgoutput` but for integers and strings.
Property tests hold each direct field against the general parser: 440,000 values, in all three forms.

## Figures

Microseconds of processor time a row, from each thread's `schedstat`, while a decoder drains the same backlog of PostgreSQL 15 with its replica paused.
Every row was then checked. These are single runs of the quick build with the decoder's crates optimised, on a machine with two to seven runnable threads for each core.
The translator's thread includes about 0.25 s of starting a session.

| Shape, rows | Before: translator + node | Step 1: translator + packers + node | Step 2 |
|---|--:|--:|--:|
| Three rows a commit, 360,000 | 2.83 + 0.43 | 2.61 + 0.32 + 0.11 | 2.47 + 0.34 + 0.10 |
| The same, 960,000 | 2.50 + 0.43 | | 1.78 + 0.26 + 0.09 |
| One COPY, 750,000 | 1.80 + 0.02 | 1.13 + 0.49 + 0.03 | 1.11 + 0.48 + 0.03 |
| 40 columns, 150,000 | 8.81 + 0.05 | 3.96 + 1.61 + 0.08 | 3.86 + 1.56 + 0.08 |

So step 2 gains only on small commits, and two runs disagree on how much. Step 1 had already taken the `Value` out of these shapes' columns.

## Not chosen

- **Compressors inside the sorter,** as first tried. The sorter waits for them and then for the disk, so they idle during each sync. Packers go on meanwhile.
- **One fused loop from tuple to row.** It would be a second implementation of keys, partial rows and digests. A row is still split into values and then
  encoded. The model's fused loop took 0.7 for 40 columns; a worker takes 2.4 with cutting and summing. That matters only once the cores are the limit.
