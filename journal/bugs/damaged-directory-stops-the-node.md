# A damaged `role` file, or a missing spool file, stopped a node at every start

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** After one flipped bit a decoder exited with "belongs to a fecoder; start `freshet fecoder` on it". A follower
  that lacked an open transaction's spool file halted too.
- **Cause:** Any text in `role` was taken for another role. A spool's missing file counted as a fault of the disk, and not as
  damage.
- **Fix:** Text that names no role counts as an empty file. A spool's file that is missing when it is written or synced is damage,
  and is fetched again.
- **Test:** `followers_whose_role_file_is_damaged_start_and_catch_up` and
  `followers_that_lack_a_file_of_an_open_spool_fetch_it_again` in `tools/e2e/tests/e2e/catching_up.rs`.
  Without the fix the decoder exited in the first, and halted in the second.
- **Cost:** none known
- **Attack:** A voter's new files `synced` and `behind` were damaged too. The second was taken for damage to the database, and now only
  keeps the voter stopped, with its advice.
