# With `--read wal`, about one copy of all tables in 500 leaves the decoder reconnecting for ever

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The copy ended, and then each attempt said "a page of the WAL is out of place". Replicas went on
  answering from the copy.
- **Cause:** `end_of_last_record` in `source/wal.rs` rounds offsets up to 40 down to the page's start. An ordinary
  header has 24 bytes, so at 32 and 40 a record has run on from the page before.
- **Fix:** It rounds down only by the header that the page has, which the size of a segment tells. Other damage that
  recurs at one place still has the decoder reconnect, and say so.
- **Test:** `a_slot_may_be_made_when_the_last_record_has_just_run_over_its_page` in
  `tools/e2e/tests/e2e/postgres_source/wal/going_on.rs`. A relay pads the WAL just as the slot is made.
- **Cost:** none known
- **Attack:** A second reader read the change and ran its test. Nothing came of it.
