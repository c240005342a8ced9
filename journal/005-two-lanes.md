# Keeping commits out of the bulk's queue

- **Topic:** Logs and the stream

## The problem

Separate connections are not enough. When the link into a replica is slower than the job, both lanes wait in the same
queue at the bottleneck, and whatever the bulk lane has already sent is ahead of the next small commit. It is also ahead
of a modest transaction that commits meanwhile.

## Options

- *Leave it to TCP.* It fills the bottleneck's buffer and its own, several megabytes: a second on a thin link. Not tried.
- *A fixed window.* One that fills 1 Gbit/s at 140 ms is 17 MB, which is 1.7 s of queue at 80 Mbit/s. Not tried.
- *A window that follows delay, in whole chunks.* Built first. The follower acknowledges each chunk, and the window
  shrinks when a receipt is 20 ms later than the quickest seen. With a link of 40 Mbit/s, on a busy machine, small commits'
  p99 lag went from 20 ms before the job to 99 ms during it. The window could not go below one chunk, and a chunk of 330 kB
  is 66 ms of that link. Reading it again showed a worse fault: if the path ever grew longer, every receipt would look late
  and the window would stay shut for good.
- **The same, in pieces.** Chosen. A chunk travels in quarters of the window, the least window is 32 kB, and the target is
  4 ms. Lateness must last 10 ms before the window shrinks, so a hiccup costs nothing; lateness that outlasts the least
  window is taken as the link's new length.

## Result

`scripts/thin-link.sh 80 --rate 10000 --job-rows 2000000`, 32 cores, three runs. The job's backlog grew past 150 MB.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Median lag before the job | 1.8 ms | 2.2 ms | 1.6 ms |
| Median lag while it is open | 8.7 ms | 9.7 ms | 9.7 ms |
| p99 lag while it is open | 101 ms | 76 ms | 84 ms |
| A 5 MB transaction visible after, slowest of five | 148 ms | 137 ms | 152 ms |
| The job visible after | 7.2 s | 7.1 s | 8.6 s |

The median is 7 ms above its usual, which is the queue that the window allows. The p99 most likely belongs to the 5 MB
transactions: commits behind one must wait while it crosses the link, and they make up a few percent of the time. The last
row is the link's limit and no design can remove it: the job's own commit waits for its backlog, and so does all after it.

Where one TCP connection cannot fill a long link, a lane [uses several](039-filling-a-long-link.md).

## Later: the window took its own queue for the link

At 40,000 a second, on a link of 15 MB/s that had been fast while the tables were loaded, the p99 was 268 to 425 ms, and in one run
the *median* was 1.5 s. **Wrong guess:** the 5 MB transactions again. Runs without them were no better.

The window had grown large on the fast link, and shrank by only a quarter in each round trip, which its own queue had made long. And the
rule for a link that has grown longer fired as soon as the window reached its least, on receipts for pieces that were sent when it was large.
So that queue became the link's length, and was kept.

| Option | In a model of one queue | |
|---|---|---|
| Begin again from the least window after a pause | Not tried: each job on a link of 140 ms would take 28 round trips to reach its speed | |
| Halve the window every 5 s, to see if the link is shorter | A long link was 90% used, against 97%; 95% if it gave up a quarter | Not kept. The window's own swings already find the true length: a queue of 300 ms was down to 24 within 20 s without this, and 14 with it |
| Count only pieces sent a second after the window reached its least; and give up more for a queue that is long and is no stall | 1.5 s after a link grew a hundred times thinner, the queue was 15 ms, against 235. A long link is used as before | **Chosen** |

[The runs](244-earlier-benchmarks.md#a-thin-link) then had a p99 of 92 to 175 ms. The median is still 6 ms above its usual: that is the queue by which the window knows that
the link is full.
