# An excluded table was replicated if it was renamed after a decoder's short first start

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run check of the promises.
- **How it showed:** A new decoder with `--exclude x.secret` was stopped after 0.6 s. The table was renamed, and after the next start replicas answered with its rows. Nothing was logged.
- **Cause:** A session's first frame saved the flags, and only a later one the tables and columns that they named. At the next start the entry counted as an old one, which need not match a table. [Traces of a rename](table-renamed-unseen-escapes-its-exclusion.md) were not looked for before the first copy had listed its tables.
- **Fix:** A session looks up the table of each new entry, with its partitions, and saves them in the frame that saves the entry. That also goes for an entry that is added to a running stream. Before a copy of all tables, the excluded columns are saved in that frame too. Until the tables are listed, a renamed table counts as a trace if it is newer than those that the entry has named, and has a key that is named for it.
- **Test:** `lasting_exclusions::a_table_that_is_renamed_after_a_short_first_start_stays_excluded` and `a_later_exclusion_is_saved_together_with_its_tables`. Both failed without the fix.
- **What is left:** By reading only. A session that finds lost commits sends one frame before it saves a new entry's tables. A new entry of `--exclude-columns` on a running stream is saved before its columns are. Before the tables are listed, equal columns alone are no trace, since any lookalike may be older than the flag.
- **Cost:** One query for each new entry, as a session begins.
