# A lone voter took a damaged or missing end of its WAL for a torn write

**Fixed.**

- **Kind:** Lost data
- **How it showed:** After 200 commits and a kill, with the last 4 kB zeroed it showed about 145, and with the newest segment
  missing none.
- **Cause:** Only later frames vouched for earlier ones, so nothing vouched for whatever damage reached the end.
- **Fix:** After each sync, and before any acknowledgement, the WAL notes its end in the file `synced`, and a lone voter syncs that
  too. Recovery takes a WAL that ends before there for damaged, and changes nothing. `freshet restore` takes what is left, and says so.
- **Test:** `the_only_voter_does_not_take_a_damaged_end_of_its_wal_for_a_torn_write` in `tools/sim/tests/sim/old_disks.rs`.
  Without the fix it answered. `a_torn_tail_is_cut_off` in the primary's `crashes.rs` tore an acknowledged commit; it now expects
  a refusal of that, and the old outcome once the note is gone.
- **Cost:** A lone voter syncs twice for each group of commits. On a busy machine one client made 450 commits a second, down from 740; with 32
  clients the noise hid any change (medians of three short runs). One voter of several syncs the note in the background, and with such
  damage takes a base backup.
- **Attack:** Sixteen kills under load, with the note cut, zeroed, changed or missing, and a start on a full disk: it always came up, with
  all 19,136 commits. `freshet restore` took each of the three kinds of damage, and said so.
  But the note was at first synced only ten times a second, so after a power cut damage could still take several syncs unseen:
  `nor_does_it_take_damage_for_a_torn_write_after_a_power_cut` failed. A start also made the note anew, and now writes it in place.
  After that change, ten kills under load on a full disk lost none of 31,214 commits, and no start was refused.
