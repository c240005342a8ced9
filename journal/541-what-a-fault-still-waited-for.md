# What a fault still waited for

- **Topic:** Behind PostgreSQL

With [a checkpoint](520-a-checkpoint-of-the-catalog.md), a killed decoder cost 0.3 s at 5,000 tables. The other faults waited on timers.

| Fault | What it waited for | Now | Rejected |
|---|---|---|---|
| The decoder is paused | The source's timeout of 3 s, and twice 1 s for the silent partner to answer | The standby asks no partner that has just fallen silent, and ends its sender once the source has missed its prober for 1.5 s | A timeout of 1.5 s on the source. A decoder counts on its slot for half of that, which a round trip of 400 ms would use up |
| A failover from a silent primary | 2 s for that host's first answer, since it may be a standby by now | 100 ms, if the new primary has no sender for it, and only in the first session on the new timeline | The same for any silent host. After a restart of the source no standby has a sender yet, and a distant one answers late |
| The source restarts beside a job | Nothing, but the dead job's sender filled its socket | The second sender logs in at once, and sends only when its cursor asks | |

A sender that is told to end writes its last message, and blocks if its client is paused and the socket is full. A second signal ends it.

## Migrations without end

`FloodWatch` weighed only the bytes that are sent. It now also ends a session that is late, has spent over half of 15 s in steps
that changed the catalog, and is further from the source's end than before them. A limit on the lag alone would end a session that
is catching up after an outage, and the next would poll beside any open job. A finite burst is still followed one by one.
