# The applier's right of way

- **Topic:** The store

**Built, and taken out again.** Commit `e94b5bd2` has it. It made the worst lag worse in four runs of four.

**The problem.** A replica whose host took a quarter to a half of its processors lagged by 1.5 s, in [two nights](525-where-the-time-goes.md). Stagers, compactions and the vacuum had more processor time than applying did, though they were nicer.

## Options

| Option | Outcome |
|---|---|
| Raise the applier's priority | It takes a privilege that most containers lack. Reasoned |
| Make every other thread nicer | Sessions would then lose to other programs on the machine. Reasoned |
| Pause background work whenever the applier is behind | A backlog on a machine with idle processors would drain more slowly. Reasoned |
| Pause it when a batch that is behind takes twice as long as its heaviest share computes | Built |

A claim lasted 250 ms, and paused stagers, the vacuum and compactions. The applier gave it up before it waited for a job's rows. A credit kept a quarter of the time for the background.
The first credit was 5 s. The second was 10 s, began no pause with under 2 s, and paused routine counts too.

## Figures

Two replicas, one of each build, followed one PostgreSQL side by side, on one core each of a crowded machine. It took 70,000 random rows a second in small commits, and a job of about 400,000 a second.
Both were stopped for 55% of every 40 ms, for 15 s. The job committed 6 s later. Each cell has two runs, in seconds.

| | Without | First credit | Without | Second credit |
|---|--:|--:|--:|--:|
| Worst lag while they were being stopped | 3.4; 4.1 | 3.1; 2.5 | 1.6; 0.6 | 2.7; 0.6 |
| Lag at the job's commit | 2.6; 4.4 | 4.4; 4.8 | 1.2; 0.9 | 4.8; 2.1 |
| Processor time of compaction threads | 0.4; 0.5 | 1.0; 0.8 | 0.5; 0.5 | 1.9; 1.2 |

With a busy process that took 40 to 45% of the core in place of the stops, neither build passed 0.3 s.

## What stands in the way

- **Staging is not background work.** What a pause spares small commits, the job's commit pays. A lease also leaves the processor idle once the applier has caught up, so it pays more.
- **Paused compactions cost more.** RocksDB probably merges the first level's files among themselves while the compaction that would empty it stands still. That was not traced.

So a replica that is short of processors needs less work, and not another order of it. Pausing only the vacuum was not tried, nor was a machine of four cores, where niceness does less than on one.
