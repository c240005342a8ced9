# A table that is only left out of `--tables` does not make its row type private

**Open.**

- **Kind:** Security
- **Workaround:** Name the table in `--exclude`.
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** A listed table's column of that type is replicated.
- **Cause:** The operator has named the table that holds the rows, so it is taken as meant. The manual says so.
- **What a fix needs:** One more condition in `why_private`. But clusters that follow the manual would then have such tables set aside at their upgrade, and most tables are left out for their size, not for secrecy. Name the other table in `--exclude` to get that.
- **Test:** `lasting_exclusions::the_rows_of_a_table_that_is_not_in_the_list_stay_out_of_a_listed_one` is expected to fail.
- **Cost:** None so far.
