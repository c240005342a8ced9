# Finding a node's process

- **Topic:** Operation

**Problem.** `freshet cluster down` must stop the cluster's nodes and nothing else. The ids in `cluster.json` go
stale in two ways: a node dies and its id is given to a stranger, or a script kills a node and starts it again
from its `argv`, under an id that the file does not have. Every fault test does the second.

**Options.** These were weighed on paper; only the last was built.

| Option | Verdict |
|---|---|
| Signal the id in `cluster.json` | Can kill a stranger, and misses a restarted node. |
| First compare `/proc/PID/cmdline` with `argv` | Spares the stranger, but still misses the restarted node. |
| Each node writes its id into its `flock`ed lock file | Testing the lock means taking it, which can turn a starting node away; and the old id is there until the new one is written. |
| A stop request over HTTP | That port must change nothing, and a paused node does not answer. |
| A POSIX record lock on the folder, and `F_GETLK` | The kernel names the holder, without the lock being taken. **Chosen.** |

So "running" has one meaning everywhere: the folder is locked. The same question gives the id in the error for a
folder that is in use, lets `cluster up` start only the nodes that are missing, and tells `down` when a node has gone.

**The traps.** A record lock is dropped when its process closes *any* handle on the file, so a node never asks
about its own folder. A killed process keeps its lock until its memory has been freed, so a starting node tries
for 2 s before it gives up.

**What failed.** The test that restarts a decoder by hand hung on its first run, waiting for `freshet status` to
say why the decoder was silent. The lock was not at fault: `status` printed the reason only for nodes that had
answered.
