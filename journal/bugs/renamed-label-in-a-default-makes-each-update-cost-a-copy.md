# A renamed label in a default made each update cost a copy

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of migrations.
- **How it showed:** A table with no key had gained a column whose default was an array of an enum. After the label was
  renamed, five updates cost five copies.
- **Cause:** The default had been read as text, which the rename outdated. Only the poller reads such a default again.
- **Fix:** A commit that outdates a default ends the session, and the next one reads it.
- **Test:** `wal::spared_copies::a_label_is_renamed_within_the_default_that_old_rows_have`.
- **Cost:** One reconnect, and that migration is judged by polling.
