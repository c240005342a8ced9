# Loading a table with many optional columns takes a replica over its budget

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** One load of 600,000 rows with 300 text columns, mostly NULL, took a replica to 900 MB of 544.
- **Cause:** A NULL is one byte in a row, and 18 while its batch is split into columns. The budget allows a batch three
  times its size.
- **Fix:** Only as many columns are split off at a time as weigh what the rows do. That serves folds too, and the files are
  the same. A scan by column also takes fewer rows at a time if it reads more than 16 columns.
- **Test:** `a_load_of_many_optional_columns_fits_a_replica` in `tools/e2e/tests/e2e/follower_memory.rs`.
- **Peak:** 223 MiB for 150,000 rows, and 256 for 600,000, of 544 MB. It was 608 for the former.
- **Cost:** Narrow rows of over 12 columns are walked once more, to count those. The load of 150,000 rows took 13 s of the
  replica's processor time, and 14 before.
