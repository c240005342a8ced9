# One read-only session takes memory without bound

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** A running `string_agg` over 20,000 short rows took a replica past 1.5 GB of 512 MB. So did very many
  savepoints or cursors, and a huge `array_fill`.
- **Cause:** A window's results were built for a whole batch with no charge. Savepoints and open portals had no claim,
  and an array or a template was bounded only by its bytes, though it is thirty times that unpacked.
- **Fix:** An aggregate over a window charges each long result to the pool as it is made. A savepoint is counted with the settings that it keeps.
  A session's stopped queries, but for one, are counted at an estimate of what they have read ahead ([now all are](first-cursors-exceed-memory.md)). An array is written out an element at a time, and
  is neither built nor unpacked beyond 2,097,152 of them. A template has at most 64 KiB.
- **Test:** `a_running_string_agg_fits` in `tools/e2e/tests/e2e/statement_memory.rs`, and `savepoints_fit_and_give_their_memory_back`, `open_cursors_fit` and
  `values_that_are_many_times_larger_unpacked_fit` in `session_memory.rs`. All passed the budget without the fix.
- **Cost:** Those get `53200`, `54000` or `0A000`. A further cursor on a report counts as 1 to 8 MB, however few its rows, so 64 MB of reports' memory hold about fifteen.
  A longer array from a source is replicated and shown, but functions refuse it.
- **Not covered:** Any expression can still copy one long value to every row of a batch. [`first_value` and its kin](first-value-is-copied-outside-the-budget.md) have been charged since.

Peaks in MiB on a primary with `--memory 256MB`. Each ends in a refusal:

| | At that size | At four times that |
|---|--:|--:|
| A running `string_agg` of 20,000 rows | 174 | 167 |
| 750,000 savepoints | 77 | 78 |
| 1,000 cursors | 123 | 122 |
| `array_fill` of 15 million | 65 | 64 |
