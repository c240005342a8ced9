# A full disk

- **Topic:** Operation

**Problem.** Every role halted at the first write that failed. Nothing was lost, but reads stopped too, and a person
had to start the node again. The simulator filled disks from the start, and excused the halt.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Block inside the disk seam until the write fits | One place, but it blocks under locks, tells no client why, and cannot run on the simulator's one thread. |
| A ballast file, deleted in an emergency | Costs its size always, and whoever filled the disk takes that room too. |
| Only watch the free space | Another program can take the reserve between two looks. |
| Watch the free space, and make a write that fails all the same harmless | **Chosen.** |

`Env::room` looks at the disk at most every 10 ms, when asked. Below twice the reserve, logs give back what they retain,
down to 32 MB each. Below the reserve:

- **The primary** refuses new writing statements, and a job's next batch, with `53100`. COMMIT, ROLLBACK, DROP and
  TRUNCATE go through. If the WAL's write fails anyway, the same frames are written to the same place until they fit.
- **A follower** treats the shortage and a failed write alike: it closes its stream, opens it again as after a crash,
  and waits. That reuses recovery, which is well tested, in place of making each write of a spool repeatable. A replica
  keeps its store open, and goes on answering.

A failed sync is stripped of its error kind at the seam, so nobody can take it for a full disk and try again.

**RocksDB.** After a flush finds no space it refuses all writes until it has resumed by itself. The primary's reads
wait for acknowledged commits to be applied, so they would have stopped too. Our listener therefore clears that one
error, and the memtable stays. RocksDB's own wait for a flush would then not end, so we poll; and since each attempt
closes a memtable, the next is made only once it fits.

**Measured** with `scripts/full-disk.sh`: 600 MB of tmpfs for each role, on a busy machine. Within 0.4 s of another
program starting to fill a disk, `status` named the cause. Once there was room the primary took a write within 71 ms,
and the replica had caught up within 3 s. No acknowledged row was lost. 3,000 simulated runs in which three blows of
five fill a disk passed, with halting no longer excused.

**What went wrong.** A replica that *started* on a full tmpfs halted. RocksDB quotes that error inside another, and we
had matched only the start of its message. The simulator has another engine, and could not have found it.

**Still weak.**
- If RocksDB has no room even for its manifest, writes to the store wait, and so do the primary's reads.
- A compaction needs room for a moment, and can cause a brief `53100` on a disk that is nearly full.
- A follower that an open transaction has filled does not hear of its rollback until it is given room.
