# `COPY` accepted mixed line endings

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison with PostgreSQL, [earlier](malformed-copy-input-is-loaded.md).
- **How it showed:** A line that ended in CR LF was loaded after one that ended in LF, so a value lost its last character. PostgreSQL gives `22P04`. Lines that all end in CR, which it loads, were refused.
- **Cause:** Each ending was judged alone.
- **Fix:** The first line sets the ending, as in `CopyReadLineText`.
- **Test:** `every_line_must_end_as_the_first_does` in `crates/server/src/copy/tests.rs`. The input of `text_has_escapes_and_an_end_marker` had mixed endings itself, and is now read with each of the three.
- **Cost:** Such input is refused.
