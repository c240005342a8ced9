# `max_staleness` passes a stale answer on a machine whose clocks have all stood still

**Open.**

- **Kind:** Wrong answers
- **Found by:** a model-run review of the limits that the manual states.
- **How it showed:** A replica was paused for longer than the bound, with the pause taken out of both its clocks, as some virtual machines do. It then answered without a commit from before that.
- **Cause:** A proof of freshness ages by the replica's clocks. [A suspend](suspended-machine-answers-stale.md) leaves one of them running.
- **What a fix needs:** A replica that wakes has the same memory, clocks and messages as one that never slept, so it can differ only by asking the source before every statement. That would make every bound zero, and refuse during each short outage that a bound is there to bridge. A session that wants it can set a bound of 1 ms. A leader's lease has the same limit.
- **Test:** `so_it_does_if_the_time_of_day_stands_still_too` in `freshness.rs`, which is expected to fail.
- **Cost:** None.
