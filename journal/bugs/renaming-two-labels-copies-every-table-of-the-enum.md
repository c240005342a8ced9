# Renaming two labels in a row cost a copy of every table of that enum

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of late fixes.
- **How it showed:** A table had gained a column whose default was an array of the enum. Two labels were then renamed, in
  two commits. That table and another were copied.
- **Cause:** The first rename outdated the default's text, which ends the session. The next one polled, saw both renames at
  once, and could not rule out a swap.
- **Fix:** The text of an array of labels is printed again under their new names, as that of a single label already was.
- **Test:** `wal::spared_copies::several_labels_are_renamed_in_a_row_beside_such_a_default`.
- **Cost:** None. A default that has the label within a composite, a range or a domain over an array still costs a
  reconnect, and so may cost those copies.
