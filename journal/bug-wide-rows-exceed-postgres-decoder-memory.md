# Rows of many megabytes take a decoder of PostgreSQL over a small budget

**Open.**

- **How it showed:** Two jobs with rows of 16.7 MB took it to between 122 and 185 MiB under `--memory 64MB`, which is 61.
- **Cause:** It holds such a row as text, translated and packed, while the next one arrives.
- **Test:** `a_decoder_fits_its_least_budget_beside_rows_of_15_mb` in `crates/freshet/tests/e2e/postgres_source/budgets.rs`, which is expected to fail.
- **Cost:** none.
