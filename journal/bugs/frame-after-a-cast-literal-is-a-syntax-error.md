# A frame a few words after a cast literal was `42601`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of `55f74018`, which brought it.
- **How it showed:** `… AND '2024-01-09'::date ORDER BY id ROWS 2 PRECEDING`.
- **Cause:** The words up to the frame were taken for the type's name.
- **Fix:** A type's name ends at a frame's keywords.
- **Test:** `rare_syntax_is_not_called_a_mistake`.
- **Cost:** None.
