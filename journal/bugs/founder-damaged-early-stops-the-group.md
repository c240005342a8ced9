# A founder that was damaged before anyone had copied it stopped the group

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The founder's control file was damaged before the others had copied the new database. All three had
  `--init`, and waited for good with "no voter has a sound copy".
- **Cause:** It looked like the last copy of a database, though nothing was ever committed.
- **Fix:** A founder of several voters keeps a file `unused` until its WAL first takes an entry, or it copies another's store. Damaged with that
  file, it joins as an empty voter does. A voter that is about to copy a store no longer calls itself empty, so a founder that has lost its disk
  waits for it, and makes no second database beside that copy.
- **Test:** `a_founder_that_is_damaged_before_anyone_has_copied_it_does_not_stop_the_group` in `tools/e2e/tests/e2e/voters/mishaps.rs`. The
  simulator's reckless operator never empties a damaged founder.
- **Cost:** none known.
