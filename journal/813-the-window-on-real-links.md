# The window on real links

- **Topic:** Logs and the stream

[The window's probes](740-a-links-own-delay.md) had been measured only in a model. These are single runs on real processes, on a machine with a load of 40 to 170 on 32 cores.

## Uneven links

A job stayed open for 20 s, and was written faster than the link could carry it. The link was a proxy that keeps order, with a round trip of 60 ms. Plain TCP fills it. All rows were checked.

| On top of the round trip | At 12.5 MB/s, before: used in all; in the last 10 s | At 6 MB/s, after, on a quick build and thrice the load |
|---|--:|--:|
| Nothing | 87%; 92% | 84%; 89% |
| Up to 15 ms at random | 81%; 90% | 76%; 80% |
| Up to 30 ms | 83%; 97% | 88%; 95% |
| Up to 60 ms | 82%; 96% | 71%; 91% |
| 100 ms for a fifth of each second | 87%; 99% | |
| The receiver is stopped for 40 ms in every 80 | 71%; 81% | |
| 80 ms more from the fifth second | 68%; 80% | |
| 80 ms more until the fifth second | 84%; 100% | |
| Nothing passes for 300 ms in every 2 s | 69%; 73% | |

Most of the loss is in the first four seconds. A new window now doubles until a receipt is late. In the model, over 80 links, that raises the first 5 s from 63% to 72%, and the first 15 s from 80% to 84%.
Doubling again after each finding of a longer delay gained 2 points more, and after four prompt round trips as much. Both made queues of over a second.

## A thin link

`scripts/thin-link.sh 60 --rate 20000` had a median lag of 2.9 s while the job was open. `d86555c7` had 15 ms, with a p99 of 65 ms. In a second run the job was slower than the link, and the median was 48 ms, against 28 ms before the job.

Commits took 60% of that link. A busy machine makes receipts uneven, the window allows for that, and the bulk lane then always has more to send. TCP shares the link equally, and no queue need show it.

| Option | Verdict |
|---|---|
| Allow for less unevenness | It brings back the starved lane, and any window that is never empty takes half |
| Watch the commit lane's socket | Not built. The sender does not know which two lanes are one follower's, and a proxy hides the backlog |
| **Each receipt says how far the follower has the commits** | Chosen |

A piece that arrives before a commit which left over a round trip and 10 ms sooner shrinks the window by half its size. A follower with no room for commits gives no position.
In a model of that link with a follower that is often stopped, a commit's worst wait fell from 9.5 s to 114 ms, and the link stayed full.

## Left

- The least window is still too much where commits need 70% of a short link: the model's worst wait is 2.6 s. [Journal 191](191-a-thin-link-again.md) left that too.
- Rare long stops, and the first seconds with much jitter, stay under 80%.
- The thin link's p99 is not known to be within 20 ms of journal 191's. That needs an idle machine.
