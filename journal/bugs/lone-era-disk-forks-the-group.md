# A voter without `--voters` forked its group, on a disk from when it was alone or on an empty one with `--init`

**Fixed.**

- **Kind:** Lost data
- **How it showed:** One voter grew to three, and its command line stayed as it was. On a backup from before, it took writes while
  the others called it, and they elected nobody. Emptied, it made a second database.
- **Cause:** Only `--voters` does not go back in time with a disk, and nothing insisted on it. A lone leader merely turned callers
  away, and an empty voter waited for none.
- **Fix:** A lone voter takes no second until its list names that one, and afterwards takes no part without a list. If the old
  command line comes back with the old disk, the first call from a member stops it for good, and the others go on. An empty voter
  with `--init` waits for callers too, and stops if one calls after it has made a database. Until that first call nothing can tell
  it.
- **Test:** `a_lone_voter_takes_no_second_until_its_list_names_that_one`,
  `a_disk_from_when_the_voter_was_alone_stops_at_the_first_call_and_holds_up_nobody` and the two about `--init`, in
  `tools/sim/tests/sim/old_disks.rs`. Without the fix the addition succeeded, the voter never stopped, and the emptied one showed
  no rows. Beside them, a test that removed voters stop nobody.
- **Cost:** Growing from one voter takes a restart of it, which the tests and the simulator's operator now make. Wire protocol 5.
- **Attack:** Both outside scripts now stop at `voters add`, which they accept. The tests go on from there, with the old disk and the old
  command line, and a second reader found them as strict. Growing a restored voter worked as the guide tells it.
