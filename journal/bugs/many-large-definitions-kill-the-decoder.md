# Dozens of tables with a huge enum, made or altered at once, make the decoder panic

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** One transaction made 45 tables, each with a column of an enum of 20,000 random labels. The decoder
  panicked in `crates/types/src/frame.rs`. It was found as a form of [the large enum](large-enum-kills-the-decoder.md).
- **Cause:** Each table's definition has the labels, and all that change together must be in one frame, of 32 MB at most.
  Only each one by itself is checked.
- **Fix:** A session's frame goes no further than the sorter, which puts its runs in spools. So it needs no limit, and no
  longer has one. The frames of the commit log and of spools keep theirs.
- **Test:** `many_tables_of_a_huge_enum_stop_no_other_table` in `tools/e2e/tests/e2e/postgres_source/odd_catalogs.rs`.
  Without the fix the decoder panicked.
- **Cost:** The definitions that change together are in the decoder's memory together, and each still has its own copy of
  the labels.
