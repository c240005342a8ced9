# One set of seams, two worlds

- **Topic:** Testing

**Problem.** The faults that matter (a power cut between two writes, a failed sync, a link that stalls one way)
are rare and cannot be repeated on real machines. The real roles must run under them, from a seed.

**Options.** Weighed on paper; only the last was built.

| Option | Verdict |
|---|---|
| Swap Tokio for a simulating look-alike at build time | A second build of everything, RocksDB and DataFusion included. |
| Simulate only the network, over real files | A real file system does not lose unsynced writes on request. |
| Traits for disk, network, tasks, clock and randomness, on a paused Tokio runtime | One build, and a virtual call for each system call. **Chosen.** |

**The disk** keeps each file twice, as cached and as durable, with a list of the writes between. A sync replays
the list, so it costs what was written and not the file's size. A power cut replays some sectors of it. Names work
alike, except that changes to one name survive only in order: otherwise two renames could leave one file under two
names, which no file system that we know of does.

**The network** has no task of its own. Bytes are stamped with their arrival, and the reader sleeps until then, so
an idle link costs nothing. A kill tells the peers; a power cut tells nobody until keepalive would.

**A crash cannot unwind.** It may strike inside a disk call, in a task that holds locks. So that call fails, every
later call of that life fails, and its tasks are never polled again.

**On a real machine** a task is a thread. Niceness is inherited and cannot be taken back without privilege, so one
launcher thread that is never niced starts them all.

**Speed.** The log's fourteen tests, which ran thousands of worlds, took 0.9 s on a shared machine.

**What it cannot see.** Disk calls take no time and tasks switch only at an `.await`, so a race between two threads
in the middle of a function needs a test on real threads. The log has one, for readers against recycling.

**What failed.** A test retried recovery until it got through, with a crash ordered within twelve writes each time.
A recovery that needed more never did, and the test spun for ever. The world's limit on simulated time does not
catch a loop that never awaits.
