# Faults at peak, with the catalog's checkpoint

- **Topic:** Behind PostgreSQL

The shipped build of `abb8536d` ran three times in turn, on 16 cores of an idle machine, behind PostgreSQL 18 with a synchronous standby, reading the physical WAL. The load came from a program that is
not in this repository: 5,000 tables, 1,000 transactions a second, bursts of 50 migrations a second, an open job of a million rows, and a load of a new partition. Two decoders fed a lead, which fed the replica that was read.

*Fresh* runs from the fault's end until the last commit that took over 1 s has shown, so it is 0 where none did. No table was refused or copied, and every answer was right.

| Fault | Fresh, s (target 2.5) | Worst lag, s | Slowest query of the catalog, s (target 1) | WAL read again, MB (target 64) |
|---|---|---|---|---|
| The decoder is killed | 0, 0, 0 | 0.22, 0.21, 0.25 | 1.2, 1.1, 1.1 | 24, 15, 18 |
| It is paused | 1.9, 1.9, 1.9 | 1.87, 1.88, 1.93 | 2.6, 2.4, 2.2 | 17, 7, 16 |
| All decoders are away for 15 s | 1.3, 1.7, 1.2 | 16.3, 16.7, 16.2 | **One refused after 10 s,** in each run | 25, 40, 26 |
| The source restarts | 0, 0, 0 | 0.28, 0.24, 0.21 | 1.4, 1.5, 1.6 | 12, 4, 2 |
| A switchover | 0, 0, 0 | 0.28, 0.25, 0.37 | 1.3, 1.4, 1.7 | 14, 2, 9 |
| A failover from a paused primary | 0, 0, 0 | 0.80, 0.71, 0.83 | 1.1, 1.1, 1.3 | 9, 1, 0 |

A replica's restart, a new replica, a lost lead, a crash of the source, 50,000 tables and `pgoutput` were not measured.

## Three runs at once were worse

They came first, with ten cores each and one disk for all. **With no fault, lag reached 2.0 to 2.4 s,** and the last slow commit came after 13 s. So did one after each killed decoder, and one after 15 s in one restart of the source.
A paused decoder had 264 to 311 MB read again. The three ran in step, and one run alone with no fault had a worst lag of 0.06 s, so the shared disk is the likely cause. That was not traced,
and it may mean that a slow disk holds up commits or the checkpoint.
