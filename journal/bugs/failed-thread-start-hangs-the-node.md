# A thread that cannot start is dropped, and the node hangs for good

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** No thread could start while a replica's decoder restarted. The replica logged that its lanes could
  not start, and then stayed up and followed nobody. A voter that is elected just then commits nothing.
- **Cause:** `Env::spawn` only logs the failure. A replica takes the dropped lane for an order to stop, and a leader
  leads without its tasks.
- **Fix:** A task whose thread or runtime cannot start is tried again for ten seconds, and then halts the node, which
  says why. Only a task that serves one incoming connection is dropped.
- **Test:** `a_replica_that_could_not_start_a_thread_follows_again_or_exits`, which failed without the fix, and
  `a_replica_that_can_start_no_thread_for_long_halts_and_says_why`, in `tools/e2e/tests/e2e/poor_machines.rs`.
- **Cost:** A node that stays at its limit now ends. While one task waits for its thread, no other starts.
  It needs a limit that is 32 higher: on 32 cores, a limit of 160 was enough for a primary or a replica before, and is not now.
- **Attack:** A flood of connections held a replica at its limit, and so halted it. A node now keeps 32 spare threads, which
  count against its limit and give way only to its own tasks (`a_flood_of_connections_that_takes_every_thread_…`, which
  failed before). A flood of long queries, and one that uses up the open files, were not tried.
