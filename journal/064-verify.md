# Verifying at one commit

- **Topic:** Operation

**Problem.** Checksums can be compared only at exactly the same commit, and no two nodes are ever at the same one. A
snapshot can be taken only at the newest, and keeps only the versions that it sees itself: holding an early snapshot
does not make a later commit readable.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| A marker in the log, at which each applier takes a snapshot | Changes the log's format and the appliers' hot path, and writes to a primary whose disk may be full. |
| Pause the appliers at an agreed commit | Adds lag. |
| Hold the horizon back for a moment, and read in the past | **Chosen.** |

Each node takes a *vantage*, which stops garbage collection at its present commit, and says where that is. The command
picks the highest of those. Each node, once it has got there, makes an ordinary snapshot of that commit and lets the
horizon go. So all versions are kept only for a round trip, or for as long as that replica lags.

The primary's rows cut a table into pieces of 32,768, which the replicas sum while the primary sums the next, on threads
of low priority. A piece that differs is cut in 32, and so on down to one row, at most 60 times for a table and replica.
Memory does not grow with the table. Keys cannot be decoded, so each border carries its key's values, and a range is
printed as a WHERE clause. That is row data, which is why this uses the peer port and not HTTP.

**Measured**, with three replicas on one machine of 32 cores whose load average was over 120, so these are upper
bounds. 2.1M rows took 3.9 s with no writes. During a night of 10,000 orders a second and a job of 1M rows, four runs in
a row took 10, 40, 26 and 5 s, and all agreed. They give way to everything else, as they should.
