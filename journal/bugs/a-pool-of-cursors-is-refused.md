# A pool of connections with a fetch size was refused

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** With 256MB for reports, 100 sessions each opened one cursor on a report over rows of 1 kB, and 84 got `53200`; on a small table of two integers, 31 did. At `f6fbb40` all had
  their rows, in 1,350 MB.
- **Cause:** [Counting every cursor](first-cursors-exceed-memory.md) left nothing to do with one that did not fit but to refuse it.
- **Fix:** It [runs on into a file](answers-on-their-way-are-not-counted.md), and then holds about 50 kB. An error that it meets comes after the rows before it.
  Now 100 cursors each on a table, a filter and a join, over rows of up to 100 kB, all gave their rows, with the replica at 398 MB of 768.
  Of 100 that sorted 10 MB at once, none ran out of memory in one run and two in another. At `f6fbb40`, 93 had.
- **Test:** `one_open_cursor_in_each_of_many_sessions_fits` in `tools/e2e/tests/e2e/session_memory.rs`. It used to open cursors until one was refused, and asked for 16 and 3.
  It now opens 200 and 100 in the same budget, allows no refusal, and compares the rows. `a_cursor_that_has_run_ahead_to_disk_keeps_long_rows_and_an_error_in_their_places` is beside it.
  Both failed without the fix.
  The first also failed a draft, in which cursors that stayed in memory took the room of later sessions.
- **Attack:** The new form of that test has half the rows, and no longer meets a refusal. `cursors_on_reports_that_fill_the_files_too_are_refused_and_the_others_go_on` has the old rows and the old story.
- **Cost:** The first fetch of such a cursor on a report takes as long as its whole query.
- **Not covered:** A cursor that has stopped on a wide row keeps its claim for that. Of 100 on rows of 384 kB, 11 were refused after 10 s. At `f6fbb40` that crowd did not end in four minutes.
