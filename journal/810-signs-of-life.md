# Signs of life

- **Topic:** Behind PostgreSQL

## The problem

A session's thread translates, judges the catalog, reports to the sender and probes the source. A step of a million columns takes it 3 to 4 s.
The source ends a sender after 3 s of silence, and a partner does after 1.5 s. So [two decoders ousted each other](bugs/two-decoders-oust-each-other-at-a-long-step.md) at the same step for ever.
The prober also commits, so [a slow sync](bugs/slow-sync-on-the-source-ends-the-hold.md) ended the hold on the slot.

## Options

| Option | Verdict |
|---|---|
| Longer timeouts for larger catalogs ([541](541-what-a-fault-still-waited-for.md)) | Removed. It counted tables and not columns, only at a session's start, and made a real takeover up to 30 s slower |
| Have each long step yield | Not built. The steps are in code that does no I/O, and the next one to be found would bring the bug back |
| Move the prober and the sender's socket to threads of their own | Not built. Every quiet commit would cross one more thread, and the prober would still wait for the source's sync |
| **A thread that only shows life** | Chosen. The path of a commit gains one uncontended lock for each read of the socket |

That thread repeats the last report when the next is late, through a socket that both threads may write. With a partner it also asks, ten times a second, whether the claim stands.
Each answer extends a hold that a probe has begun. It cannot begin one, so a decoder calls itself active no sooner than before.

The proof that two decoders never both release is as it was. A hold lasts for 1.5 s from when its question left, and a partner ends a claim only once *every* connection that stands for it has been idle for that long.

## A decoder that is stuck

Signs that went on regardless would keep the slot for a decoder whose thread is deadlocked. So they stop unless that thread is at work: its runtime has ticked within 0.2 s,
or Linux says that it is runnable, or has woken since the last look. Such a decoder is replaced up to 0.3 s later than before. A paused or cut-off one is replaced as soon, and sooner with a large catalog.

An endless loop cannot be told from a long step. It is given ten minutes.
A [hung disk](bugs/hung-disk-keeps-the-slot.md) blocks the node's threads and not the session's, and has a watch of its own.

A partner used to end a claim only if it had missed that decoder's frames too. One that was cut off from the source alone, or whose last frame was stored late, [waited for the server's 3 s](bugs/takeover-waits-for-the-servers-timeout.md).
The source's word is enough, since the hold has ended by then.

## Measured

Two rounds on a quick build, with a load of 150 to 190 on 32 cores, before that last change. An open job ran beside 1,500 commits a second, and three of four replicas were 60 to 75 ms away.

| Fault | Worst lag |
|---|--:|
| The active decoder is stopped | 1.8 and 2.0 s |
| Only its session's thread is stopped | 2.1 and 3.7 s |
| A lead is stopped, for its followers | 0.5 and 0.6 s |
| A region is cut off for 12 s, from the end of that | 0.7 and 0.6 s |

## Left: the same migration with `pgoutput`

There the source's sender is the limit, with no takeover. PostgreSQL 15 alone shows it, by `pg_logical_slot_peek_binary_changes` over one transaction that makes partitions of 1,200 columns. It happens only when a small `logical_decoding_work_mem` has that transaction streamed, as Freshet's does.

| Partitions | Not streamed | Streamed at 1 MB, Freshet's default | At 64 kB, as in the tests |
|--:|--:|--:|--:|
| 50 | 0.1 s | 0.1 s | 0.3 s |
| 100 | 0.1 s | 0.2 s | 1.2 s |
| 200 | 0.3 s | 0.8 s | 7.5 s |

With 900 and 64 kB no commit showed for four minutes.
