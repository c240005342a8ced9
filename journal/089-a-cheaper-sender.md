# A cheaper sender

- **Topic:** Behind PostgreSQL

**Problem.** With a job flat out on 32 cores, the worst lag behind PostgreSQL was 0.96, 4.47 and 3.47 s. All changes pass
[one process](035-the-senders-limit.md) there. In a profile of it, half the time was the kernel's: 28% in `send` and 22% in `recv`.
None of PostgreSQL's own functions took over 7%, and rebuilding snapshots and caches for each block did not show.

**Tried.** One backlog, of a job of 600,000 rows and 95,000 small transactions, was sent again and again to a client that threw
it away. This is PostgreSQL 19 over loopback, on a machine at a load of about 200, so the figures are rough.

| The client | Sender's processor time, s |
|---|--:|
| reads at once | 6.45, 6.48, 6.50 |
| has no `wal_sender_timeout` | 6.33, 6.34, 7.00 |
| asks for binary values | 5.58, 5.98, 6.11 |
| sets `logical_decoding_work_mem` to 256 kB | 5.74, 6.34, 6.37 |
| to 4 MB | 6.12, 6.18, 6.59 |
| to 16 MB | 5.62, 6.28, 6.31 |
| pauses for 2 ms when it has read all | 6.80, 7.08, 8.01 |
| pauses, and clamps its window after connecting | 7.07, 8.09, 8.10 |
| pauses, and connects with a receive buffer of 8 kB | 4.43, 4.57, 5.00 |
| the same with **32 kB** | **4.02, 4.21, 5.22** |

Pausing alone had failed before, and this shows why. While our window is open, each `send` makes a packet, and over loopback
also receives it. Once the window is shut, `send` only copies, and the rows cross later in large pieces.

**Choice.** A 32 kB buffer, and a pause of 2 ms after twelve short reads within 2 ms, so a quiet source is never kept waiting.
With the real decoder, on a like backlog with 110,000 small transactions, at a load of 70 to 100:

| | Sender, s | Decoder, s | Time to catch up, s |
|---|--:|--:|--:|
| Before | 7.54, 8.66 | 4.59, 5.34 | 8.5, 9.9 |
| The small window | 5.73, 6.23, 6.58 | 2.65, 2.94, 3.11 | 6.3, 6.8, 7.2 |
| And a `wal_sender_timeout` | 5.10, 5.72, 5.69 | 2.52, 2.90, 2.74 | 5.5, 6.3, 6.1 |

A third run of "before" never began to stream; its log was not kept. The timeout showed no gain in the first table and a tenth
here. Without one, the sender looks for our reports after every row as well as after every WAL record. Our session now has
PostgreSQL's default of a minute, so this helps only where it had been turned off, as in our benchmark.

**Limits.** Only over loopback: on a real link so small a window would be the limit. And only without TLS, whose reads do not
tell how full the socket was. Neither case was measured. Binary values were left, since unknown types could then not be carried.

## The small window was taken out again

Three nights with it had a worst lag of 113 to 130 ms. Then [the last check](097-the-last-check.md) saw all replicas stand still for ten
seconds and more, with no fault, in two runs of three. The sender had 3.8 MB to send, and our window was 30,888 bytes, just under one
loopback segment. Linux then waits for a timer of 200 ms before it sends a short one, and each of our reports, every 50 ms, set that timer
again. Nothing moved until we gave the sender up as silent, after a minute.

A larger buffer might have hidden that, but the whole gain rested on how one kernel treats a window that is nearly shut, and it helped only
a decoder on the source's own machine. So it is gone, and the timeout stays. Every test had passed with it. Without it, three nights had
a worst lag of 7.0, 8.7 and 7.2 s, so a safe form of it is worth looking for.
