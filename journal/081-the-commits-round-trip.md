# A commit's round trip

- **Topic:** Small transactions' speed

**Problem.** A client with 64 connections and one transaction in flight on each needs a round trip under 1.6 ms to make
40,000 a second. With one copy we just did. With two, the default, a quiet 32-core machine gave 27,000 to 31,000, and 22,000
beside a job. All nodes shared one virtual disk, on which a sync takes 141 µs alone and 265 µs when three sync at once.

Probes at each step gave these means, in µs. The other 0.7 ms are the session, the client, and waking each.

| Waiting for the writer | Write | Sync | To the decoder, and waiting for it | Sort and write | Its sync | Confirmation |
|--:|--:|--:|--:|--:|--:|--:|
| 243 | 34 | 337 | 294 | 70 | 319 | 99 |

## What was tried

Transactions a second with three replicas, flat out, in runs of 5 s that took turns. The last three columns are from
another host, which was slower and noisier; compare within a column.

| | 64 connections | 64 connections | 230 connections | Primary, µs each, at 230 |
|---|---|---|--:|--:|
| As it was | 26,806, 29,978, 30,876 | 26,321, 25,860 | 37,810 | 179 |
| One copy | 41,884, 42,170, 39,880 | | | |
| The second decoder fed once a millisecond | 28,083, 29,379, 30,455 | | | |
| Replies written without the crew | 30,224, 28,637, 28,932 | | | |
| Lockstep: no new group until the last is confirmed | | 21,725, 21,930 | 34,566 | 172 |
| Huge pages for the heap | | 26,718, 20,099 | 40,822 | 177 |
| Both syncs at once | 32,259, 33,323, 32,380 | 28,754, 26,829 | | |
| Sessions on 4 shared threads | | 29,199, 26,125 | | |
| **On 8** | | 26,693, 23,925 | 44,992 | 131 |
| On 32 | | 24,221, 22,248 | 41,858 | 123 |
| On 8, each session bound to one | | | 45,987 | 130 |

**Wrong guess.** Lockstep should have won: it keeps two syncs from slowing each other, and removes the decoder's queue. It
lost a sixth. Presumably each stage then begins by waking a thread, which a busy pipeline does not.

## Both syncs at once: built, and taken out

The primary sent each group as soon as it was written, and the decoder confirmed it on hearing that the primary had synced
too. That gained 8 to 13% at 64 and 128 connections, 3% at 256, and 1 to 8% beside a job. It was sound as far as we could
see: 1,500 seeds of power cuts and emptied decoders passed, 549 times through the new path.

But after a plain power cut a decoder is then ahead of the primary, which cannot tell that from an old disk. It must run as
a replica to get level, which gives up its WAL, and puts the only store that cannot be replaced in the hands of code whose
answer to trouble is to fetch everything again. A tenth is not worth that for an ordinary fault. On disks whose sync takes
milliseconds the gain would be larger, and the question open again. The code is the commit "primary, decoder: sync the two
copies of a commit at the same time".

## Warm threads: kept

A session took 93 µs of user time for five short statements, and about 60 on a thread that serves many: the rest was cold
caches. Sharing threads does nothing for the round trip, but frees a quarter of the primary's processor time, and that is
what runs out at night. The price is that one long turn delays everyone on the thread. So a session
earns its place there by short turns, and goes back to its own thread before a
report, a statement that may read many rows or a long parse, or after any turn of a few milliseconds. At first one long
turn held up every shared thread: see [journal 83](083-checking-every-promise.md).

**What remains.** With two copies on this hardware, 40,000 a second takes about 128 connections, or pipelining, and more
beside a job. 256 connections gave 70,000 to 75,000 before the warm threads.
