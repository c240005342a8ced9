# `freshet inspect` called a log damaged if its node had been killed as it began a segment

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** one failure of `formats::upgrade::tables_that_were_kept_off_for_their_row_security_stay_off_until_that_is_lifted`
  on a busy machine.
- **How it showed:** The command ended with "is damaged at offset 0: the file is too short; restore the directory from another
  copy". Nothing was lost: a node that starts removes such a file.
- **Cause:** A segment gets its name before its header. Recovery allows for that, and `inspect` did not.
- **Fix:** If the newest of a directory's several segments has no sound header, `inspect` says so and goes on.
- **Test:** `streaming::a_log_can_be_inspected_if_its_node_was_killed_as_it_began_a_segment`.
- **Cost:** `inspect` does not fail for real damage to that one header either.
