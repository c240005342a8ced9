# Excluded values reach the disks through triggers' copies and renamed columns

**Open.**

- **Kind:** Security
- **Workaround:** Exclude the tables and columns that triggers write such values to as well.
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** A trigger writes `NEW::text` to another table, which is replicated. So are values that a job writes before it gives their column an excluded name.
- **Cause:** The catalog does not say what a function's body copies, or what a job will do later.
- **What a fix needs:** For copies there is none: any client can make one too. Exclude the columns that get them.
- **Mended so far:** An excluded column's default is left out of the mirror and of the decoder's catalog. `lasting_exclusions::the_default_of_an_excluded_column_stays_off_the_nodes_and_a_namesakes_does_not` tests that.
- **Test:** `lasting_exclusions::a_triggers_copy_of_an_excluded_value_stays_off_the_nodes` is expected to fail.
- **Cost:** None so far.
