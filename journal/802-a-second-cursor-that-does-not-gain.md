# A second cursor that does not gain

- **Topic:** Behind PostgreSQL

## The problem

`scripts/open-jobs.sh` keeps 300 jobs of 5,000 savepoints open beside a purge and a queue, with decoders of 256 MB and a cap of 1 GB. In one run on a crowded machine, the second cursor
took 25 s to catch up after a restart. Commits lagged by a second all that time, no job got a bookmark, and the slot moved on without them. Other tests had seen decoders fail to catch up, and lose a capped slot, in the same state.

That cursor has only the time that commits leave, and reads every record again with no workers. So a decoder that is more than half busy never ends it.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| No second cursor for a short gap | Every takeover waits for it, though the cursor usually closes it in half a second |
| A fixed share of the time | Commits lag throughout the reading of an hour's job |
| **Let it finish once it has shown that it does not gain** | Chosen, for gaps of up to 256 MB. It has shown that if the first cursor has read as much as the gap, and the gap is not a quarter less |
| **Let it go first while the slot is near its cap** | Chosen too. Only that cursor can move the slot, and a lost slot costs a copy of all tables |

A wider gap that does not close is left alone until the cap presses, or one of its jobs commits.

## Two more loops that the profile showed

| Loop | Share, in a quick build | Now |
|---|--:|---|
| The decoder went through all open transactions after each message, to move the slot | A sixth of its thread, and its largest item | Once in a kilobyte of WAL for each of them, and whenever the WAL stands still |
| Each stager and each follower's bulk lane looked at every open spool for each chunk | A fifth of the stagers' time | They look at those that have grown |

## Measured

Each column is one run of a quick build, on 32 cores at a load of 50 to 120. Most of the lag was spent waiting for a core, so the columns show no gain by themselves.
In every run all 300 jobs resumed three times, nothing was copied or refused, and all rows were right.

| Worst lag, s | Before | Before | Before | After |
|---|--:|--:|--:|--:|
| No fault | 0.17 | 0.79 | 0.53 | 0.55 |
| The first takeover | 0.65 | 1.7 | 0.77 | 0.56 |
| Both decoders are stopped and started | 3.7 | 7.2 | 3.1 | 3.8 |
| The second takeover | 3.4 | 0.51 | 0.57 | 1.8 |
| The 300 commits | 3.1 | 0.56 | 0.87 | 1.2 |
| A decoder's peak, MiB | 152 | 156 | 142 | 149 |
| The most that the slot held, MiB | 513 | 708 | 559 | 513 |

The restart counts from the signal. In the second run, 3 s passed before the new processes had asked for the slot.

## Left

- A slot can still be lost while the second cursor reads. That cursor leaves no bookmarks, so each fault undoes its work. 150 jobs wrote about 25 MB of WAL a second under a cap of 400 MB, with a fault every four seconds,
  and a quick build that got a fifth of a core or less. Both runs lost the slot. All rows were right, and the replica caught up 8 and 18 s after the load.
- For the same reason, a resumed job whose one bookmark a rollback voids has none until the two cursors are one. On separate machines, 16 of 301 jobs were without one 9 s after a takeover, and this is the likely cause.
  A further fault just then would cost a copy of their tables.
- A replica keeps an estimate in memory for each table of each open job.
- The stagers' backlog goes through the jobs that have chunks waiting, for each batch.
- Behind a standby, a copy's landmark could lie before a commit that the copy had seen in the midst of its replay. With `pgoutput`, a restart just then might have applied that commit again.
  Stopping replay amid such a commit, asking for a copy, and killing the decoder as that ended never showed it. The landmark is now beyond the commit anyway, and no test covers that.
