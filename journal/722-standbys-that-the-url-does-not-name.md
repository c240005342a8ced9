# Standbys that the URL does not name

- **Topic:** Behind PostgreSQL

## The problem

Most sources are reached through one address that moves with the primary. No commit waited for their standbys, so an asynchronous failover took back commits that replicas showed.

## Options

| Option | Outcome |
|---|---|
| Log in to the addresses of the primary's senders | An ordinary user does not see them, and a password would go where the URL does not lead. Not built |
| `synchronized_standby_slots` | From PostgreSQL 17 only, and the operator must set it. It is still honoured |
| **Ask the primary how far each standby has flushed** | Chosen. Any user sees that of a standby with a slot, and `pg_read_all_stats` of any |
| The same beside hosts that the URL does name | A named standby with no slot cannot be told from the others, and would hold commits for 5 s when it stops. Not built |

A sender that has gone may be a stop, a cut link or a promotion, and nobody else can be asked. So such a standby is awaited for the whole patience, and never for ever.

Tools that archive the WAL have senders and slots too, and flush seldom. The first build left out only their usual names, and senders at a file's end. But `pg_receivewal` also flushes when a keepalive
asks for a reply, and so [stalled commits again and again](bugs/archiver-under-another-name-stalls-commits.md). A sender that nothing shows to be a standby must now move twice within 1.5 s.

## What it costs

With no standby, one query a second. With one, each commit is later by that standby's lag in receiving, and a query. A standby that stops holds commits for 5 s, once.
Beside a standby on the same busy machine, a commit showed after a median of 5.9, 6.2 and 5.8 ms, against 5.1, 4.2 and 4.3 ms at `d86555c7`, in the runs of [720](720-one-check-for-every-position.md).
So a far or slow standby now sets the replicas' lag, up to those 5 s, even if nobody would promote it. `--standby-patience 0s` waits for none.

## What is left

A standby with no slot is unseen by an ordinary user. So is a cascaded one, any that a URL of several hosts leaves out, and a new one for its first second. One that an ordinary user cannot tell from an archiver is unseen until the source has been written in two seconds running.

## The limits beside it

Three wrong answers have proofs that no default mends them. Each was looked at again for a narrower bound.

| Bug | The narrowing | Outcome |
|---|---|---|
| [A standby that was given up is promoted](bugs/failover-loses-commits-that-replicas-showed.md) | Fail `/health` meanwhile | An upgrade or a start would then wait for a standby that is down. `freshet status` names the standby instead |
| [A restore while no decoder runs](bugs/documented-lost-commits-after-restore.md) | Refuse after 30 s, not five minutes, if no decoder is heard | Guarantee 6 promises those five minutes, and a decoder's upgrade relies on them. The bound is the operator's to lower |
| [Both clocks stand still](bugs/stopped-clocks-pass-max-staleness.md) | Void a proof once a report's time has jumped | The reports that waited in the socket are from the start of the pause, and a statement that waited is answered before any later one. So the first answers, which are the stale ones, stay wrong |
