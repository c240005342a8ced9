# What probes spent their time on

- **Topic:** Indexes

Each profile is of one small run, in a build partly at `opt-level` 1, on a machine with two to eight times more work than cores.
No change here was timed by itself, so the shares say only what each could gain at most.

**Just after a first copy, every probe scanned the same segments.** In `freshet bench application` with 50,000 accounts, one
thread made runs for the first four seconds, while the sessions computed the same entries again and again. One answer took
5.6 s, and 8% of the queries were dropped. Making a run costs little more than scanning, so now one probe makes it and the
others wait for that. Builders also take the indexes that are being probed first, and no longer give way to reports.
Two later runs, on a machine two to four times as crowded, had worst answers of 16 and 3.1 s, and worst lags of 4.6 and 4.3 s
against 1.2. In the second of them the stager got at most a third of a core. So the gain, and its cost in lag, are not yet shown.

**RocksDB was an eighth of the sessions' time** in that run, and must be asked even to prove that it has nothing newer. Sheets
and logs know all of a table's keys there, so their filters now answer that, for reads by key too.

**Recent rows were sought in every file.** On a tenant's last 30 days of orders, RocksDB still had 11% of the replica's samples.
A probe now tries the memtables alone first, as reads by key do. In the same profile the locks of the marks took 1.5%, though
few rows were marked, so a probe reads marks only for its first version, or once it has met a stale one.

`index_costs::a_job` with 16 segments, after the second change and with row pages: a probe takes 3 to 5 µs, and one with five
rows from anywhere 32 µs. Where all 16 segments overlap, five rows take 78 µs against 18, since each asks the others' filters.

**Not built: reading only the index.** A count still fetches each row. Its key is needed to know that it has not been replaced,
and the key lies in the row's page. That needs marks by position which are complete, and not only those that probes have left.
