# Outside checks after the last fixes

- **Topic:** Testing

Someone who had written none of the code repeated [the outside checks](265-outside-checks-after-0-1-0.md) on `73be0780`, with new seeds.
**No acknowledged commit was lost, and no wrong row was shown, beyond the known issue after a restore or a lossy failover.**
One takeover was late, and a growing enum is slower than in the release. The checks shared 32 cores at a load of about 100 to 290, so times are rough.

## Recorded runs

Each had 90 s of faults. Of 20 runs, 18 held every promise that they checked.

| Source | Faults | Seeds | Verdict |
|---|---|---|---|
| 15, with each front end; 18 with `wal` | All, two decoders | 731501, 731502, 731504 | Held |
| 18, `pgoutput` | The same | 731503 | **One takeover took 24 s, where 20 are allowed.** 40 reads met the known issue |
| Built in: one, three and five voters | Kills, pauses, power, disks, links, changes of voters | 731505 to 731510, 731520 | Held |
| 15 and 18, with each front end | Gentle | 731511 to 731514 | Held |
| 15, `wal`; 18, `pgoutput` | All, with bound roles and silences | 731515, 731516 | Held |
| 15, `pgoutput` | Restores, lossy failovers | 731517 | 13 reads met the known issue |
| 18, `wal` | The same, and decoders' disks | 731518 | Held |
| 18, `pgoutput` | Failovers, killed sessions | 731519 | Held |

The known issue is that replicas [show lost commits until a decoder tells them](bugs/documented-lost-commits-after-restore.md).
Kept copies, which failed last time, held in all 839 checks of seeds 731517 and 731518.

**The late takeover was probably starvation.** The standby had the slot about 4 s after the active decoder was paused. It then reported that its threads waited
for the disk 95% of the time, at a load of 290, and it had several tables to copy. The same seed, side by side at a load of up to 250, took 5.9 s on this build
and 5.7 s on `1c593c10`, and both met the known issue. So the builds did not differ there, but the stall did not recur on either, and its cause is not proved. The first run counts as failed.

## Scripted cases

The 26 newest cases were kept in three runs of three. Of the 201 older ones, 200 were kept, and one was undecided.
The large catalog, the decoder's memory with many columns, and quoted identifiers, which were not kept last time, are kept now.

**The undecided case is the enum that gains 600 labels.** It added 390 in 100 s, of the 450 needed. Side by side, `1c593c10` added 522 and this build 439, undecided again.
Last time those figures were 520 and 418, so load is not the whole cause: this is a small slowdown since the release. With no time limit, all 600 left the replica at 67 MB, within its budget.

Upgrades from `1c593c10`, killed with a job open, showed no difference with `pgoutput`, `wal` or the built-in primary. Nor did the case of connections on a running cluster.
Two comparisons with PostgreSQL failed, each by one statement that PostgreSQL refuses and a replica answers. The journal already has both, but the known issues do not. Neither shows a hidden value.

| Comparison | Differences now | On `1c593c10` | What is left |
|---|---|---|---|
| Names of excluded columns | 1 of 7 | 6 | A name that is ambiguous only because of an excluded column |
| Rights | 1 of 106 | 58 | An unused `WINDOW` that names a denied column |

## Not checked

Nothing here was aimed at the row executor, the cache of pages, parallel folds or the dropping of code pages. The loads have few joins, and nobody confirmed which of those paths they reach.
The run of failovers had none that could test the promise that a failover costs no copy.
