# A wait in one round trip

- **Topic:** Behind PostgreSQL

On a quiet source, `WAIT FOR LSN` after one's own commit took over 100 ms, and a standby 0.2.

## Where the time went

| Cause | Cost | Now |
|---|--:|---|
| At the very end of the WAL, a wait must prove that no commit before it is still to show. That took a proof of freshness, and so the next periodic probe | 50 to 100 ms | The question has a probe taken at once |
| A replica asked at most once in 20 ms, since each question took a new connection | up to 20 ms | The link is kept for a second. The decoder's probes set the pace |
| The login that looks for a moved address came before the probe, and 20 ms after the last | up to 20 ms | Side by side, and from a token bucket |
| A pause of 2 ms after each glance, which a timer rounds up | up to 3 ms | A token bucket, of one glance a millisecond |

The two questions stay two. The first, of history, must be answered while the decoder lags, and the second cannot be. One request with two answers
would have changed every relay. Instead a replica sends both at once whenever its last wait needed both.

## Measured

One run of each, with PostgreSQL 19 and files in memory, on a machine with a load of 200 to 340. The new binary was at `opt-level` 1, and the old one was the shipped build.
Medians of 25 waits, in ms:

| | Before | After | Standby |
|---|--:|--:|--:|
| Quiet, one wait after another | 102 | 7.2 | 0.2 |
| Quiet, a wait by itself | 127 | 7.2 | 0.2 |
| 200 commits a second, one after another | 19 | 5.5 | 0.2 |
| 200 commits a second, by itself | 10 | 8.8 | 0.2 |
| The usual lag at 200 a second | 3.2 | 2.4 | 0.3 |

At 200 commits a second the source's core went from 15.4% to 5.3%: glances 11.0 to 3.7, and all else but the sender 3.9 to 1.1. Both queries are now prepared, and so is the look for large objects.

## What is left

**With one host in the URL, a wait is at least a login.** [451](451-who-confirms-a-wait.md) says why nothing else can tell that an address has moved. The bucket saves up 50 logins,
so waits that come faster than 50 a second for over a second still share one in each 20 ms. These were considered again, and not built:

| Option | Why not |
|---|---|
| A spare connection, opened ahead | It proves only where the address led before the wait began |
| No login if the server is on this machine | Only meters have such a source |
| A cancel request to the address, which the open connection would notice | It forks a process too, and leaves an error in the source's log |

**The look for large objects stays in each glance.** The WAL tells that a commit makes one, but the reading that replicas need comes from that look.

**An idle decoder does not slow down.** Its probes are also what flushes an asynchronous commit, and what makes heartbeats. Prepared, they cost about 0.5% of a core.
