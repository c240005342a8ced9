# An open job costs no slot, and at most a copy of its own tables

- **Topic:** Behind PostgreSQL

This changes when the slot moves in [551](551-the-slot-outruns-an-open-transaction.md), what a lost bookmark costs there, and the limits in [330](330-jobs-that-resume.md).

## The problem

Ordinary open transactions [lost a capped slot](bugs/open-transactions-lose-a-capped-slot.md). A [takeover](bugs/slot-passes-a-bookmark-that-the-standby-lacks.md) or a
[restart](bugs/restart-drops-bookmarks-beyond-one-share.md) lost their bookmarks, and then [all tables were copied](bugs/job-that-cannot-resume-costs-a-copy-of-all.md).

## When the slot moves

From half of the cap it follows a job's latest bookmark that is synced everywhere. At eleven sixteenths it goes to one within half of the cap, or on without any.
That leaves room before three quarters, where `/health` fails.

| Whose sync is awaited | Verdict |
|---|---|
| Any one follower's, as for commits | A near replica would answer for a far standby, which is the node that needs it |
| The standby's alone | Its bulk lane does not say who it is, and a lone decoder that loses its disk goes on from replicas |
| **This node's, and that of every follower heard within 10 s** | Chosen. It takes the place of the lane's ping. A slow replica costs only WAL that the cap has room for |

The slot stood still while a new session's second cursor read the old transactions. A random load of 50 MB a second, with a fault every second or two, lost a slot of 400 MB that way.
Near the cap it now follows that cursor, and lists the transactions that it passes. Those get no bookmark until the two cursors are one.

## What a session that lacks the bookmark does

The lineage lists the files that the job has written, and its latest subtransaction. It is renewed before each move of the slot, so at most once for each bookmark, or for each eighth of the cap.
Files are listed and not tables, since the job's locks keep them their tables' until it commits. What it has altered needs no list: its commit tells that, and all of it is copied.

- **Tables that it writes only later are copied too.** A row's long values may lie before the place where the session began, and an update would then look as if it had left them alone.
- **Its savepoints may be taken for transactions,** and be outrun and listed as such. So a commit looks up each of its subtransactions.
  One cursor must take them all, and no snapshot may rule them out, since a snapshot lists no savepoint.
- **The session must read from the slot's place,** even if the other jobs' bookmarks are later, or the job's rows in between would be in no list.
- **A wrong turn.** The list also said how far in the WAL it was complete. The replay found that place beyond the reader's, and after a failover it could be of another history. Each session now renews the list before it relies on it.

## The size of bookmarks

| Option | Verdict |
|---|---|
| A flag for a job that has changed | One forgotten assignment would resume an old state |
| **A digest of the state** | Chosen. An equal state is not written again, and the bookmark names the one that has it. Each round still encodes every job |
| Only the savepoints that are new | Built in [801](801-bookmarks-carry-only-what-is-new.md). It is what 300 busy jobs of 5,000 savepoints need, under a small cap |
| Placing a wide last row before the bookmark | Rejected. An update that moves a key can be overtaken, and only inserted keys are watched |

## Left

- A job that cannot resume is still streamed to its end, though its rows will be dropped.
- A job that has altered a table which it writes, or has written one that is being copied, still has no bookmark. After a fault it is read again, or its tables are copied.
- Small commits still wait for what a resumed job wrote during the outage.
- While the second cursor reads, the slot goes no further than where the first began.
- More than 4,096 old transactions at once still hold the slot.

## Measured

300 idle jobs of 5,000 savepoints, two decoders of 256 MB, a cap of 1 GB, and 1.6 GB of other WAL. One run of a quick build, on 32 cores at a load of 140. All rows were right, and nothing was copied.
The slot held at most 628 MiB, a decoder at most 141 MiB, and the worst lag without a fault was 1.6 s. All 300 resumed at each of three takeovers, but commits waited 14 to 17 s.
That run asked the source about all 1.5 million savepoints, which is the likely cause.
It is now asked about each job's last one, and about the others only if that has aborted. In one more run, commits then waited 0.5 to 0.6 s at each takeover.
