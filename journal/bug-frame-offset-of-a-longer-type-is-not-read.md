# A view is refused if its frame's offset has a type of several words

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** A view with `RANGE interval '2' day PRECEDING` is `0A000`.
- **Cause:** By reading: `enclose_frame_offset` takes the type in the printed cast for one token.
- **What a fix needs:** It should read the whole type. Writing `interval '2 days'` avoids it.
- **Test:** `a_views_frame_may_have_an_offset_of_any_type`.
- **Cost:** A needless refusal.
