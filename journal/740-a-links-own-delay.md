# A link's own delay

- **Topic:** Logs and the stream

## The problem

The bulk lane's window took any receipt for late that exceeded the quickest by an eighth and 4 ms. [Jitter shut it](bugs/uneven-delay-shuts-the-bulk-lane.md).
A thin link still needs a queue of a few milliseconds ([191](191-a-thin-link-again.md)).

## Options

| Option | Verdict |
|---|---|
| Take the longest round trip at the least window for the link's own | In a model, 97% of the link with 30 ms of jitter, and 31% with 15, where the window never falls that far. Nothing measures it again, so one stall becomes a lasting queue |
| Allow for the spread of recent round trips | Not built. The window's own swings are part of that spread, and a link that keeps order hides most of its jitter under load |
| Raise and lower the window in turn, and follow the throughput | Not built. Each step takes four round trips, and a change of delay drowns it |
| **Halve what is in flight, and see whether the round trip falls** | Chosen. It is the definition of a queue, at any size of the window, and it also finds when jitter has ended |

A probe follows a late receipt, at most once in 4 to 32 round trips, or at once if the window has lost half. The longest finding but one of the last twelve is the link's own delay.

While a commit waits for its rows, what goes beyond the window doubles in each round trip, until receipts are 200 ms late.

## Measured

In the window's tests, which simulate one link for a minute. Twelve patterns of delay on four links: jitter of 15 to 150 ms, bursts, waves, two routes, and a machine that is stopped for over half of the time.

| Link | Used | Worst queue |
|---|--:|--:|
| The 48 uneven ones | 81% at the least | under 750 ms, with delays of 150 ms |
| 125 MB/s, a steady 140 ms | 95% | 62 ms |
| 5 MB/s, 1 ms | 100% | 10 ms |
| 500 MB/s that falls to 5 | 100% | 8 ms |

On real processes, behind a proxy of 25 MB/s with 60 ms and up to 30 more, a job of 40 MB showed 1.9 s after its commit, in one run. A plain connection took 1.6 s, and `d86555c7` 66 s.
A real thin link was [measured later](813-the-window-on-real-links.md).

## What went wrong on the way

- A probe that froze the window kept a queue of 300 ms on a link that had grown thinner. A long queue now shrinks the window during a probe too.
- A probe whenever the window had lost two fifths came with each of its ordinary swings, and cost a long link 15%.
- A short probe falls between two stops of a machine, and finds nothing: 38% and 18% of two links were used. It now waits six times as long as the delay that it is to explain.
- Doubling the window after each finding overshot.

## Left

A replica now leaves a decoder whose open jobs are 5 s behind another upstream's. It leaves a replica that relays them late
[on trial](812-leaving-a-relay-that-starves-jobs.md).
