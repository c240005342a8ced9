# Filling a long link

- **Topic:** Regions

Figures are single short runs between virtual machines, on links capped at 1 Gbit/s (125 MB/s). The machines had Linux's
default buffers, and BBR as their congestion control. Lag is read from the primary's side, so it includes a round trip.

## What limits one connection

Before touching Freshet, we sent plain bytes across 140 ms:

| Connections | 1 | 2 | 4 | 8 | 16 | 1, with buffers of 64 MB |
|---|--:|--:|--:|--:|--:|--:|
| MB/s | 20 | 39 | 80 | 95 | 105 | 68; 48 |

`ss` named the limit: the send buffer, 4 MB by default. The commit lane alone needs 9 MB/s at 40,000 transactions a second,
so this is not only the bulk lane's problem, as we had assumed.

## Options

- *Ask for a larger buffer.* A process cannot pass `net.core.wmem_max`, and asking turns off the kernel's own tuning.
- *Tell the administrator to raise it.* That gave half the link, with 9% of the bytes sent twice.
- *Several bulk lanes, a transaction on each.* One huge transaction is the very case to serve. Not tried.
- *QUIC.* It has its own buffers, but needs UDP let through and a second network in the simulator. Not tried.
- **One byte stream, dealt out over eight connections in turns of up to 32 kB.** Chosen. The order of turns is fixed, so there are no
  sequence numbers and no buffer for reordering, and lanes, seeds and the WAL do not know of it. The price is that a
  loss on any stripe holds up all of them.

A link counts as long if connecting takes over 20 ms; the other seven are dialled at that moment, so a change of upstream
is no more than 20 ms slower. A short link keeps its one connection. The simulator has links of both kinds.

| MB/s, once it has got going | 60 ms, one | 60 ms, eight | 140 ms, one | 140 ms, eight |
|---|--:|--:|--:|--:|
| The bulk lane, draining 2 GB | 42 to 51 | 72 to 117 | 17 to 25 | 93 to 120 |
| Small commits' lag meanwhile, median / p99, ms | 62 / 100 | 70 / 153 | 140 / 162 | 157 / 319 |
| A seed | 48 | 118 | 21 | 118 |

A full link costs the commit lane some 10 to 20 ms of queue, which is what [the window](005-two-lanes.md) allows, and now
and then a round trip, most likely for a lost packet. A seed has no such window, and took 5 to 7 s to reach full speed.

## The surprise: BBR

With the link nearly idle, lag across 140 ms still jumped to about 500 ms every ten seconds. That is how often BBR cuts its
window to four packets to measure the path. Freshet's sockets now ask for CUBIC.

| 40,000/s across 140 ms, from an idle start | Worst lag in the first 2 s | Afterwards |
|---|--:|--:|
| BBR, one connection | 511 ms | 572 ms |
| CUBIC, one connection | 897 ms | 161 ms |
| CUBIC, eight | 343 ms | 179 ms |

The first seconds are TCP's slow start, when the load leaps from nothing to its peak. Eight connections start with eight
windows, which is the second reason to stripe the commit lane. CUBIC does worse than BBR on a link that loses packets
at random, and we have not measured one.

## Two mistakes in the first version

**Turns of a fixed size.** They needed no length on the wire, and did well at 5,000 and 40,000 transactions a second. At
2,000, the median lag across 80 ms was 126 ms. Each stripe sat idle for half a second between its turns, which is long
enough for TCP to go back to ten packets a round trip, and a turn was many small packets. Now every write ends a turn, and
the median is 80 ms. The tables above are from the first version.

**Trusting the receive buffer to grow.** After a change of upstream at 40,000 a second, lag stayed near a second for 3 to
6 s. `ss` showed the new stripes held back by the receiver's window nine tenths of the time. Our guess is that the kernel
grows a buffer only when its reader speeds up, and each stripe's reader waits for the other seven. A dialled socket now
asks for 4 MB, and the same faults are over in a second: their worst lag fell from 1.31 s to 0.71 s. Where
`net.core.rmem_max` is less than that, as it is by default on older kernels, the socket is left to grow by itself.
With the buffer, a seed across 140 ms reaches the link's full rate in its third second.
