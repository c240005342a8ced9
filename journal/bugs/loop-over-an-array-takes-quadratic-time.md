# A loop over an array took time by the square of its length

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test of `d86555c7`.
- **How it showed:** A PL/pgSQL loop that filled or read 50,000 elements was still running after 10 s. The source answered at once.
- **Cause:** A variable held its array in the stored form. Each subscript copied and decoded all of it, and each assignment encoded it again.
- **Fix:** A long array is held element by element, and a query is given only the part that it needs. See [750](../750-arrays-in-loops.md), which also lists the forms that still copy.
- **Test:** `a_loop_fills_and_reads_a_long_array` and `an_array_that_is_changed_in_place_has_the_sources_values` in `tools/e2e/tests/e2e/postgres_source/meaning/functions/long_arrays.rs`.
- **Cost:** An expanded array takes the size of a value for each element, which `--query-memory` counts.
