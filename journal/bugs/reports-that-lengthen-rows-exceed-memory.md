# Eight reports that computed rows of 4 kB took a primary to 440 MB of 256

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** `SELECT id, repeat(s, 4) FROM t WHERE length(s) > 1`, over rows of 1 kB, from eight clients at once. At `f6fbb40` it was 410 MB.
- **Cause:** A batch has up to 8,192 rows, and only rows that are read make that fewer. So the select list made batches of 32 MB, and each report had several before [its answer was counted](answers-on-their-way-are-not-counted.md).
- **Fix:** A report's last projection, if it computes anything of varying length, is given 256 rows at a time (`query/src/engine/last_projection.rs`).
- **Test:** `reports_that_lengthen_their_rows_fit` in `tools/e2e/tests/e2e/waiting.rs`, which fails without the fix.
- **Cost:** Such a report hands over more and smaller batches.
- **Attack:** With `UNION ALL SELECT 0, ''` at its end, the same report took the primary to 420 MiB. The branches of a last union are now given slices too, and `unions_that_lengthen_their_rows_fit` fails without that.
  [What is computed beneath a join, or for a write](rows-computed-in-whole-batches-exceed-memory.md), was mended later.
