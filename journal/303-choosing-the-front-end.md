# Choosing the front end

- **Topic:** Behind PostgreSQL

**Problem.** With no flag, the worst lag beside four jobs was over a minute, and with `--read wal` a tenth of a second. But the WAL cannot
always be had, carries every database's rows, and cannot show some extensions' types. A wrong choice costs a copy of all tables to undo.

**Choice.** [`--read auto`](../crates/postgres/src/preflight/front_end.rs) goes by precedent first: the stream, then the slot or publication
on the source, then the stream that was emptied. Only with none does it look at the source. It stores nothing, so a directory of 0.1.0 needs no
migration: its catalog has always said how its last copy was followed.

| Question | Taken | Not taken, and why |
|---|---|---|
| Does the server allow it? | A trial: a temporary physical slot, and one record read and checked | A list of services and their roles. It would age, and would miss an encrypted WAL or another byte order. Neon alone is named, since its records parse and would be passed over |
| Which errors decide? | A refusal that does not pass by itself, by the classes of SQLSTATE that sessions already use | Falling back on any error. One full `max_wal_senders` at the first start would then choose `pgoutput` for good |
| Too few slots? | Only lasting slots count. Beside a temporary one the decoder waits | Counting all, for the same reason |
| A problem that both share? | The attempt ends, and the choice is made once it is mended | Choosing first. The trial cannot run then |
| `--publication`? | It selects tables, as with `--read wal` | Taking it to mean `pgoutput`. Most give it only to spare the decoder's user some rights |
| Several hosts? | A link counts as local only if all are | Judging the present one. A failover would send every database's rows over an unverified link |
| When? | Before the claim, and checked again with the slot held and the partner's stream fetched | Once, at the start. A standby decoder or an old disk would then disagree with the slot |

A directory keeps the WAL when a column of an unreadable type comes later. That column is refused, and `status` says so.

**Not tried:** any real managed service.

**The tests** name `pgoutput` through their environment, so they test it whatever the default is. Of 139 that speak of publications, senders,
encodings or copies, 14 failed with `READ=wal`, and not the six that had been counted. Twelve were about `pgoutput` alone, and one needed
[a standby as the source](306-a-standby-as-the-source.md). The last ran `pg_dump` before the first mirror of the catalog had come.
