# What a commit costs the nodes, and what limits a drain

- **Topic:** Behind PostgreSQL

Neither target here was met. This records the traces, and what stands in the way.

## Twice the processor time at 2,000 commits a second

[622](622-the-first-speed-work-measured.md) found that, and did not trace it. Each build ran for 5 s behind PostgreSQL 18, reading the WAL, on a machine with a load of 25 on 32 cores.

| | `794afb5a` | `d86555c7` | `68c2245f` | With [840](840-one-sync-for-a-commit.md), built incrementally |
|---|--:|--:|--:|--:|
| Decoder, % of a core | 29 | 43 | 42 | 44 |
| Replica, % of a core | 11.6 | 16.6 | 15.3 | 16.8 |
| Groups a second, by the wake-ups of the replica's commit lane | 479 | 1,085 | 1,040 | 1,050 |
| Decoder, µs for each group | 610 | 400 | 400 | 420 |
| Replica, µs for each group | 240 | 150 | 150 | 160 |
| Median lag, ms | 3.3 | 1.5 | 1.4 | 1.4 |

**No step has become dearer. There are twice as many groups,** because commits no longer wait to be passed on, and that is also what halved the lag. A group wakes five threads and syncs once.
The profile is flat: over half is in the kernel, and no function of ours has 1%. On a crowded machine groups grow by themselves: at a load of 140 there were 300 a second, for 21% and 9%.

The fixes between `d86555c7` and `68c2245f` add nothing to this path that shows, in processor time, wake-ups or lag. That run had no standby of the source, and no jobs.

| Option | Result |
|---|---|
| Pause for 1 ms after each group | Tried only at a load of 140, where it made no difference beyond the noise. By the table it would save a fifth of a core, and add about 1 ms to every commit. Lag is the job, so it was left out |
| Fewer threads for a quiet stream: sync on the translator's, and send from the sorter's | Not built. It would save two of the five wake-ups, but a slow sync or a slow follower would then stop the reading of the WAL |

## The decoder's half of a drain

Seconds of processor time, in a drain that a standby replays in about 1 s. Twice its rate needs every stage that has one thread under 0.5 s.

| | Translator | Sorter | Converters, five | Packers, five | The replica's busiest |
|---|--:|--:|--:|--:|---|
| `jsonb`, 293 MB of WAL | 0.63 to 0.74 | 0.46 to 0.73 | 1.9 to 2.4 | 0.8 to 1.0 | RocksDB's one flush, 0.60 to 0.76 |
| Wide rows, 500 MB; the standby takes 2 s | 0.77 | 0.12 | 1.9 | 1.0 | The stagers, 3.6 in all |

So wide rows are not held up by the decoder. `jsonb` is held up by three threads alike, since 293 MB of WAL become 700 MB of text.

- **The translator** spends half of its time copying bytes that other cores wrote: each chunk into its transaction's buffer, and each converted row into the transaction and then the frame.
  Touching a slice's cache lines beforehand took it from 0.34 and 0.29 s to 0.27 and 0.25 s in a smaller drain, and did nothing for small commits or a COPY. At a load of 120 that is too near the noise, and it was left out.
  To be rid of the copies, a frame would have to be a list of the workers' buffers.
- **The sorter** spent over half of its time in the kernel's zeroing of new pages for the log, and a sixth on a fresh buffer for each append. Appends now go in parts of 256 kB, from one buffer. That gain was not timed alone.
- Each session also spends some 45 ms of the translator's thread on the digests of time zones.
