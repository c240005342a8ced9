# An answer that could not be read back from its file went on from the wrong place

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** In reading the code. A transaction's answer has [gone to a file](answers-on-their-way-are-not-counted.md), and there is no memory to read a long row of it back, which is `53200`.
- **Cause:** The rows before an error are sent first, so the file was read on. But the piece's header had been taken, and the row's bytes were read as the next one's lengths, and that much memory was asked for.
  After other errors, later rows would have followed a gap.
- **Fix:** After an error in sending what was put aside, the rest is dropped (`sql/src/plan/answer.rs`).
- **Test:** `nothing_follows_a_piece_that_could_not_be_read_back` in that file, which fails without the fix.
- **Cost:** none.
