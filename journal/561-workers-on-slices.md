# Workers on slices of the WAL

- **Topic:** Behind PostgreSQL

## The problem

After [560](560-packers-and-cheaper-rows.md) one thread still read the socket, and summed, parsed and converted every record. All that is hard in reading the WAL is on that
thread too: savepoints, DDL, upserts, resumed jobs, the ledger. None of that should have to know of other threads.

## The design

A worker gets 256 kB of messages. It finds the first record by a page's header, checks the sums, drops the records of indexes, and converts each row as the
translator last converted one of that file. The cursor makes every decision as before.

| Question | Answer |
|---|---|
| Do two slices join? | The cursor reads a slice's first record itself. Both readers are then in one state, and at the slice's end the worker's becomes the cursor's |
| May a converted row be used? | Only if the same reader made it, for the same id, from the same chunks. Otherwise the cursor converts the tuple that it has buffered anyway |
| What of errors? | A slice with any yields nothing, and a row that fails has no bytes. The cursor meets the error itself |
| What does an open transaction pin? | Nothing. It holds tickets into the last 8 MB of conversions, which may go at any time |
| What does a quiet source pay? | The cursor keeps the first slice for itself. Workers start with the first backlog |
| Who reads the socket? | The translator's thread, until the sender passes 40 MB a second. Then the whole exchange moves to a thread, and back after a quiet second |
| What of 64 MB, or one core? | No worker, packer or reader. There is one worker for each 3 MB of a share, so five by default |

A replay test runs a story of DDL, savepoints, upserts, long values, a switch of segments and restarts with no worker, and with one to five on slices of 9 to 60 kB. The frames must be equal.
Frames still depend on where the sender's messages end, and on whether there are packers.

## Figures

As in 560: microseconds of processor time a row, single runs on a crowded machine, with every row checked. Rates meant nothing there, so none is given.
The translator's thread includes 0.25 to 0.35 s of starting a session, which is the last column.

| Shape | Before 560: translator (all threads) | Now: translator | Workers | Packers | Reader | All threads | Of the translator's, the start |
|---|--:|--:|--:|--:|--:|--:|--:|
| small | 2.50 (3.06) | 1.14 | 1.08 | 0.31 | 0.15 | 2.94 | 0.3 |
| update | 2.65 (2.94) | 1.01 | 1.26 | 0.62 | 0.34 | 3.47 | 0.7 |
| copy | 1.66 (1.78) | 0.45 | 0.44 | 0.41 | 0.08 | 1.50 | 0.3 |
| uuid | 1.72 (2.25) | 0.68 | 0.75 | 0.29 | 0.14 | 2.06 | 0.6 |
| wide | 9.41 (9.95) | 1.30 | 2.42 | 1.52 | 0.23 | 5.83 | most |
| jsonb | 74 (110) | 27 | 48 | 21 | 2.9 | 109 | most |
| indexed | 6.03 (7.50) | 3.94 | 2.96 | 0.32 | 1.53 | 9.89 | most |

For each MB of WAL, all threads take 9.9, 3.8, 8.7, 7.5, 11.7, 22 and 2.8 ms, against 10.3, 3.2, 10.4, 8.2, 19.9, 23 and 2.1 before.
So the work has been spread more than it has shrunk. On small commits the translator went from 1.78 without workers to 1.46 with them, and to 1.14 with summaries.

## What went wrong

- **The first version handed over only checked records,** and the cursor parsed their headers again. That looked free, and was a third of its time: a parsed record and its event
  are some 200 bytes, and each move of them stalled on the stores just before. Workers now sum up the usual records, and the parsers are inlined.
- The monitor knew none of the new threads, and a frame's plain runs were not counted as received. Both were found by reading.

## The roofline now

- **Small commits** are bound by the translator, at about 0.8 a row without the start, where the model's sequencer took 0.06. The profile is flat: copies 14%, records 19%, and then the steps of a commit, none over 4%.
  That is about 400,000 commits a second at best. The next step is one short way for a commit with no savepoint, no DDL and no table in transition.
- **Jobs** cost the translator three passes over each run, for its checksum, its tally and its last keys. One pass would do, or workers could.
- **`jsonb`** is bound by all cores together. Only keeping long values as they are stored would change that.
- The second cursor, which reads open jobs again, has no workers.
