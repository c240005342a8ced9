# A job in tiny runs stood still for minutes on a busy machine

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** a run of `every_script` at a load of over 200 on 32 cores.
- **How it showed:** Inserts of 50,000 and 80,000 rows into the built-in primary had no reply in 120 s.
- **Cause:** We had blamed the low priority of jobs' threads. That was the lesser part. The test's primary has `--large-transaction 100B`, which was also the size of
  every run. So each row was packed, logged, synced and staged by itself, only eight at once, with ten switches of threads for each. The insert of 80,000 rows,
  on two cores of a machine whose own load was between 25 and 125, one run each:

  | `--large-transaction` | Busy loops on those cores | Jobs' threads | Before, s | After, s |
  |---|--:|---|--:|--:|
  | 100B | 0 | niced | 69 | 3.5 |
  | 100B | 12 | niced | over 70 | 31 |
  | 100B | 12 | as the loops | over 70 | |
  | default | 12 | niced | 16 | the same code |
  | default | 12 | as the loops | 3.6 | the same code |

  In the first row the node ran for 19 s, in 780,000 slices. With the default size it needs under a second.
- **Fix:** After a thousand runs, a run may hold a thousandth of what its transaction has sent, up to the default size. Those 80,000 runs become about 6,000.
  The priorities stay. They [protect small transactions](../184-admission-control.md), and they only slow a job in proportion: a thread at niceness 10 has a ninth of another's share.
- **Test:** `a_long_job_does_not_take_a_run_for_each_row_however_soon_it_is_streamed` in `crates/primary/tests/primary/wal_rules.rs`, which counts runs.
- **Cost:** None with the default size. With a smaller one, up to a thousandth of a job waits for its commit. Beside other programs a job still takes several times as long as at their priority.
