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

## Measured

One run of a quick build, on a machine that was about four times oversubscribed: 5,000 tables, 300 transactions a second,
bursts of 50 migrations a second, an open job of 200,000 rows, and a new partition's load. Nothing was copied or refused.

| Fault | Lag under 1 s after | Asks for WAL after | WAL read again |
|---|--:|--:|--:|
| Decoder killed | 0.4 s | 0.2 s | 26 MB |
| Decoder paused | 2.1 s | 1.7 s | 20 MB |
| Source restarts | 0.6 s | 0.3 s | 11 MB |
| Switchover | 0.4 s | 0.2 s | 1 MB |
| Failover | 1.0 s | 0.6 s | 6 MB |
| Both decoders away for 8 s | 3.1 s | 2.1 s | 10 MB |

An earlier run gave 0.3, 2.4 and 1.1 s for the kill, the pause and the failover. After the outage, 1.4 s passed between the
decoders' start and the first claim. That was not traced.

Restoring the checkpoint and logging in took about 0.15 s. So the standby keeps neither the catalog in memory nor logins:
that could gain no more at this size, and would double the source's connections.

## At 50,000 tables

No fault was measured, since the first copy did not end in a quick build on a machine that was six times oversubscribed.

- The first reading held the session's thread for over 6 s, and the prober with it. Each decoder took the slot from the other, five
  times or more. Signs of life now come from their own thread until the session streams.
- With the partner paused, the session streamed. Single steps then held its thread for over 3 s, the source ended the sender, and
  each new session spent 25 s on reading the catalog. The sender's timeout now grows with `pg_class`. That only makes room:
  the sender and the prober need a thread of their own, with their sockets. Neither mend has been run at this size.
- The decoder's peak was 470 MiB, with the default budget. That is the [known excess](bugs/many-columns-overrun-decoder-memory.md).
