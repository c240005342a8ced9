# A `name` or a `"char"` that a function returned was sorted and compared as text

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** the grid of carriers in `tools/differential`.
- **How it showed:** `ORDER BY` such a result put `ann` before `Bob`, and a literal beside it was not cut.
- **Cause:** Only a domain gave a result a collation of its own.
- **Fix:** Both types have the collation `C`, and say what they are to the literals beside them.
- **Test:** `every_type_keeps_its_meaning_through_every_carrier`.
- **Cost:** None.
