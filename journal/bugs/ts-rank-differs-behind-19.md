# `ts_rank` differed in its last digits behind PostgreSQL 19

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** 0.6336797 for 0.63367957.
- **Cause:** `calc_rank_or` adds its terms in another order from 19.
- **Fix:** Replicas go by the source's version.
- **Test:** `a_rank_is_rounded_as_in_the_sources_version` in `crates/value/src/known/text_search/rank.rs`.
- **Cost:** None that was measured.
