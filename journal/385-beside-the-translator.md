# Work beside the translator's thread

- **Topic:** Behind PostgreSQL

*Changes to code or to the manual that this entry describes are at `706dbbda`, and [were taken back](440-the-fourth-stage.md).*

With the physical WAL, one thread of the decoder read the socket, checked records, converted rows and compressed runs. It was
the limit for every shape of backlog, and slower than a standby's replay for three of seven.

All figures are microseconds of processor time for a row, from one run each on a machine with twice as much work as cores.
Runs differ by up to a third. "Before" is `eb0381fa`, fully optimised. The others are incremental builds, with the `postgres`
crate at level 1. **No wall time is claimed:** a thread's time bounds the rate, and is not the rate.

## What the thread spent

Converting values took 20 to 50%, zstd 12 to 18% for jobs, and `memmove` 6 to 19%. The socket's copy took only 1 to 4%, and
the checksums 1 to 4%. For `jsonb` the sorter's thread was nearly as busy. It compressed each frame of the commit log, and the
stream at once decompressed that to learn its records.

## The options

| Option | Outcome |
|---|---|
| A first stage that receives and checks records | Not built. It was the first guess, but could save only those few percent, and adds a hop to each commit |
| Translate whole transactions on a pool | Not built. A row's schema, id and fate depend on every earlier commit |
| Packers compress runs after their frame has left | Built. A run's positions count its plain bytes, so nothing waits for the result |
| Converters encode a buffer's rows from its back, by a guess | Built. The translator checks each guess and never waits, so order and errors stay its own |
| Two threads compress full frames of the commit log, and the sorter keeps their records | Built |
| Less work: scalars without a `Value`, short numerics in 64 bits, no copy of a record within a page, buffers that do not grow by doubling, no copy of half of each message | Built. They were measured only together |

## The translator's thread

"Alone" is the new code on one core, where it starts neither packers nor converters.

| Shape | Before | Alone | With both | Packers | Converters | Standby's replay | Roofline | Distance |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Three-row transactions | 1.99 | 1.33 | 1.39 | | | 3.44 | 0.16 | 9× |
| One UPDATE | 3.11 | 2.63 | 2.49 | 0.58 | about 0.5 | 3.08 | 0.65 | 4× |
| COPY | 1.71 | 1.29 | 0.76 | 0.39 | about 0.2 | 0.66 | 0.11 | 7× |
| Random UUIDs | 1.74 | 1.18 | 1.31 | | | 2.18 | 0.15 | 9× |
| 40 columns | 6.37 | 3.61 | 2.26 | 1.26 | 1.11 | 2.01 | 0.33 | 7× |
| 10 kB of `jsonb` | 38.7 | 45.1 | 29.8 | | 21.0 | 16.4 | 3.1 | 10× |
| Five indexes | 7.55 | 6.91 | 6.32 | | | 21.0 | 2.6 | 2.4× |

The columns for packers and converters are those threads' own time, and so the most that each can have saved. The sorter's
thread went from 24.6 to 7.7 for `jsonb`, from 0.47 to 0.16 for UUIDs, and from 0.39 to 0.24 for small transactions.

The roofline is the time of the source's one sender. Summing the WAL at 8 GB/s and copying it twice at 10 would take about half
of that. The replica's busiest thread is a nearer limit: 0.46, 0.48, 0.26, 0.79, 1.4, 12.9 and 3.6, in the table's order.
Nothing was changed there.

**The aim of 2.5 times a standby, with no shape under 1, is missed.** By these times the geometric mean went from 0.85 to 1.3,
and `jsonb` (0.55), COPY (0.87) and 40 columns (0.89) are still slower. A converter that is not scheduled at once gains
nothing, so idle cores should do better; that was not measured. Transactions under 24 kB get no converters at all. They would
need a guess that reaches across commits.

## Memory

There is one converter and one packer for each 4 MB of a share, and at most three of each. At first every budget kept runs plain
until their frame left, and started the compressors. A decoder of 64MB then peaked 0.7 MB over it in one test, though the larger
code of that build may have been the cause. Small budgets now compress at once, as they did.

A converter leaves rows whose long values expand beyond 128 kB. A value that is short as stored and huge as text, such as a
`jsonb` of numbers like `1e100000`, is bounded only by the 16 MB of a row, in each converter.

## What the source pays

At 2,000 commits a second, the [glance](289-commits-that-wait-for-nothing.md) took 22% of a core there, and the sender 8%. A
standby's sender took 12 to 14%. Prepared once, the glance takes 12%, and every commit still waits for it. The 20 probes a second
take 2%, idle or not, and the watches of the catalog 1.3%. Those were left, since the probes bound staleness. None of this was
shown to explain a run in which flat-out jobs were 18% slower than beside a standby. Three later runs of the old code had
them at 93, 99 and 103%.
