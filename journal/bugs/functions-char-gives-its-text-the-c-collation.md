# Text made from a function's `"char"` had the collation `C`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of `55f74018`, which brought it.
- **How it showed:** It sorted by its bytes.
- **Cause:** Only a cast to `"char"` kept that collation to itself.
- **Fix:** Any value of that type does.
- **Test:** `a_functions_char_passes_no_collation_on`.
- **Cost:** None.
