# What separate machines found

- **Topic:** Testing

The simulator has no RocksDB and no real page cache, and the fault suite cannot cut the power. So the cluster was also run
on virtual machines that can lose their unsynced writes, by someone who had not written it, with `freshet-audit` recording.

## Power loss

A primary, two decoders and three replicas, one of them following another, under load. Each run cut the power 21 times: three
times on each node, and three times on all at once. There were nine runs: three with one copy of each commit (`c3e91fb`), three
with two (`2202332`), and three that also emptied the primary's disk twice (`88ba4f0`). In each, the record met every promise, and
`freshet verify` found the tables equal.

## A replica killed 10 GB into a 20 GB transaction

At 40,000 small transactions a second, with rows that compress 135 times, and no reports.

| | Answers again after | Fetched again | A new replica answers after |
|---|---|---|---|
| Spools synced every 500 ms | 1.7; 1.5; 2.0 s | 50; 40; **107** MB | 9.6; 15.0; 11.7 s |
| And after 16 MB of any one | 2.2; 2.0; 1.7 s | 0; 3; 12 MB | 9.7; 17.1; 15.0 s |

The first design bounded the loss in time, when the target, 64 MB, is in bytes. The second is a trigger and not a cap: a slow
enough disk can still leave more unsynced.

## A slow disk

A replica on a disk of 10 MiB/s halted in three runs of three. While RocksDB has stopped writes, it answers a flush with "try
again", and the store took that for a failure. The simulated engine never gives that answer. A flush now waits the stall out.
