# A voter that had asked the wrong voters stopped for good, though its group had lost nothing

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Reckless seed 9002357 of the simulator. A removed voter was started to be added again, with a wrong list, and heard only from a voter that had
  lost its disk. A decoder was ahead of both, so it said that its whole group was behind. It stayed stopped, and `voters add` waited for ever.
- **Cause:** [The check at a start](voters-on-one-snapshot-take-writes.md) took one round of questions for final.
- **Fix:** Such a voter has forked nothing. It says the same, and votes for nobody, but goes on asking, and joins once it finds a leader or a log that goes so far.
  The file `behind` now holds that position, so it waits after a restart too.
- **Test:** that seed, in `tools/sim/tests/sim/regressions.rs`, and `they_wait_through_a_restart_and_go_on_by_themselves_once_a_log_goes_so_far` in
  `tools/sim/tests/sim/old_groups.rs`.
- **Cost:** a change of that file, within format 6.
