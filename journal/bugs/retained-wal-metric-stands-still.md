# The metric of retained WAL stood still while the decoder could not stream

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** An independent model-run test of the operator's tools.
- **How it showed:** The slot held 150 MB, and `freshet_source_retained_bytes` said 2 kB, so its alert could not fire.
- **Cause:** Only a session stored the measure. The check of `--max-source-wal` between sessions took it too, and dropped it.
- **Fix:** That check stores it, through an ordinary login if it can get no sender. While the decoder cannot log in at all, the metric is the last that it measured, and `/health` fails.
- **Test:** `the_retained_wal_is_measured_while_the_decoder_cannot_stream` in `tools/e2e/tests/e2e/postgres_source/slot.rs`.
- **Cost:** None.
