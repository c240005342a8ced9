# A table that is only left out of `--tables` does not make its row type private

**Fixed.**

- **Kind:** Security
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** A listed table's column of that type is replicated.
- **Cause:** The operator has named the table that holds the rows, so it is taken as meant. The manual says so.
- **Fix:** `why_private` treats `--tables` as it does a publication.
- **Test:** `lasting_exclusions::the_rows_of_a_table_that_is_not_in_the_list_stay_out_of_a_listed_one`.
- **Cost:** Such a table is set aside at the upgrade, until its column is excluded or lifted.
