# A view was refused if its frame's offset had a type of several words

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** A view with `RANGE interval '2' day PRECEDING` is `0A000`.
- **Cause:** By reading: `enclose_frame_offset` takes the type in the printed cast for one token.
- **Fix:** The whole type is read, and a literal may be cast to an interval with fields if it is spelt as PostgreSQL prints it.
- **Test:** `a_views_frame_may_have_an_offset_of_any_type`.
- **Cost:** None.
