# What `pgoutput` leaves no way around

- **Topic:** Behind PostgreSQL

## Why the main job lags by about 9 s

Every change passes one process on the source, in the order of the WAL. While four jobs write faster than that sends, a backlog grows, and each small commit waits behind it.

This is the sender's processor time for a client that throws all away, in microseconds a row: PostgreSQL 18.7 over loopback, 150,000 rows of 330 bytes, the better of two tries, on 32 cores at a load of about 100.

| The client | One job | Small transactions |
|---|--:|--:|
| reads at once | 8.1 | 7.2 |
| [delays its reads](305-delayed-reads.md), as the decoder does | 4.2 | 5.2 |
| and asks for binary values | 3.8 | 4.3 |
| or gives it 16 MB for decoding | 4.5 | 4.8 |
| publishes nothing | 1.7 | 2.1 |
| uses four slots, divided by key | 11.6, in 3.2 of wall time | 12.9, in 3.4 |
| gets all in one SQL call, and sends nothing | 1.5 | 2.2 |

So the sender carries about 240,000 rows a second, whatever the client does with them. The main job has 8 million rows, which cost it 34 s, and its small transactions come on top.
The worst lag is the amount by which that exceeds the time that the jobs take. This is arithmetic from the table: the main job was not profiled, since no machine was idle.

| A gain that is left | Why it was not taken |
|---|---|
| Binary values, 10 to 17% | One switch covers all columns, and a type that Freshet does not know can be carried only as text. A migration that adds one would bring rows that cannot be read |
| Four slots, about 1.7 times as fast | They cost the source nearly three times the processor time, and need row filters in publications of the decoder's own. Their commits would have to be merged again |
| SQL calls, with no `send` for each row | Each call decodes again from the slot's `restart_lsn`, which an open job holds. So its cost would grow with the square of the job |

## Three limits

| Limit | Why no client can lift it | What the decoder does |
|---|---|---|
| One open transaction can lose a capped slot | The server holds a logical slot's `restart_lsn` before that transaction, and makes no new slot until it ends | From three quarters of the server's cap, `/health` fails and `status` names the transaction's process |
| [Migrations that are always overtaken hold replicas back](bugs/overtaken-migrations-hold-replicas-back.md) | `pgoutput` sends no commit that only changes the catalog, so no place can be proved | After 10 s, `/health` fails and `status` says why |
| [After a reconnection, commits wait while open jobs are read again](bugs/reconnect-makes-small-commits-wait.md) | The sender's memory of a job ends with it. Reading the job again with nothing published takes half of the wait or more | Nothing more |
