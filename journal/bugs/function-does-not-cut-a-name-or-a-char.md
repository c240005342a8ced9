# A function did not cut a `name` or a `"char"`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** A `name` of 74 bytes, and a `"char"` of two.
- **Cause:** Both are held as text, and only a parameter of type `name` was cut.
- **Fix:** Their [descriptors](returned-rows-lose-their-columns-collations.md) have a limit, which each assignment applies, to
  arrays too.
- **Test:** `a_name_and_a_char_are_cut`.
- **Cost:** A function that returns one is not inlined.
