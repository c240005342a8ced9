# Side connections stay alive, and are opened again

- **Topic:** Behind PostgreSQL

**The problem.** A session has a sender and about seven other connections, and an error on any of them ended it. Beside an idle job of 3M rows,
ending only the settings' connection kept a small commit waiting for 7.0 s with `pgoutput`, since the next sender read the whole job again.
A proxy that closes silent connections did that at every new table, and restarted a long first copy for ever.

## Staying alive

| Option | Verdict |
|---|---|
| TCP's keepalives | They were on. A proxy counts only bytes |
| `SELECT` on a timer in each task | Most resting connections belong to a task that is waiting for something else. And any command ends a slot's exported snapshot |
| `Flush`, or an ignored `CopyData` | They need no answer. But any message stops `idle_in_transaction_session_timeout`, and only `ReadyForQuery` starts it again, so a paused decoder would keep its snapshot |
| **`Sync` from a task of the connection's own** | Chosen. It is no command, so the snapshot stays, and its answer starts that timer again |

Every connection has this, with no code in its owner. These verdicts come from reading `PostgresMain`. Only the last was built.

A connection that waits for an answer is not pinged. That matters for `CREATE_REPLICATION_SLOT`, which waits for open transactions: there
`ProcessRepliesIfAny` takes `Sync` for a fatal error, and a standby's report would start `wal_sender_timeout`. So behind a proxy a slot is made only
once the transactions that are open end within its timeout. The decoder tries again until they do.

## Opening again

One `Reopener` decides whether and how. It reaches only the server that the session is pinned to, tries three logins in 0.4 s, and gives up on work
that has failed for 5 s. The first plan was to try for as long as the sender lived. But a fast shutdown waits for the sender, and a poller that cannot
connect holds back every commit without a word. Ending the session reports the cause.

- **Plain queries** are repeated by the connection itself, outside transactions only. That serves the outlet and the prober, whose errors also
  include verdicts that must not be retried. The prober's advisory lock is taken again. While it is missing, a rival cannot end our claim.
- **Tasks** with several steps start over: the publication's upkeep, the settings and the poller. Repeating single statements would be wrong for
  the poller, whose signs of short-lived objects are counters of its own session. It treats the gap as a new session does.
- **A snapshot or the slot's claim** is never replaced.

The poller noted a reading's changes as known before it delivered them, three round trips later. That was harmless while any error ended the session.
With a new connection it would have lost a migration, so changes now wait in `undelivered`.
