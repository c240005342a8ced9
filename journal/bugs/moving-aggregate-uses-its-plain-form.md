# An aggregate whose moving form disagrees with its plain form gives the plain form's result

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** [PostgreSQL's regression scripts](../357-regression-scripts-with-their-tables.md).
- **How it showed:** with `initcond = 0` and `minitcond = 1`, a moving frame gives 10 and 30, and the source 11 and 31.
- **Cause:** `routine-definitions.sql` did not carry the moving form. PostgreSQL uses that where the start of the frame moves.
- **Fix:** the definition says where the source may use that form, and a call over such a window is `0A000`. Any other window is answered, named or not.
- **What was rejected:** running the moving form forward over each frame. The source takes rows out with the inverse function, which need not undo the forward one, as
  with a sum of floats.
- **Test:** `a_moving_frame_uses_an_aggregates_moving_form`.
- **Cost:** an aggregate whose two forms agree is refused there too. The mirror's definitions have one more field, which an older one may lack.
