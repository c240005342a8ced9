# An outdated store was deleted with the last copy of lost commits

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of copies.
- **How it showed:** The only replica had fallen behind `--retain`, and answered 1,001 payments from its old store while a fresh copy filled the next. The source was restored. The only kept copy said `42P01`.
- **Cause:** Whether to keep the old store was decided once, when it was found outdated. A later doubt, a restart or a full disk removed it.
- **Fix:** Behind PostgreSQL, every store that is replaced is first linked into `outdated/`. It is removed only when one vouch covers both it and a successor that answers, or when the disk is full and a vouch of the last 10 s covers it. A withdrawal, or a successor whose vouch leaves it out, moves it to `kept/`. Keeping it when the doubt is heard was rejected, since the replica may be down by then.
- **Test:** `an_outdated_store_is_kept_if_the_source_is_lost_before_the_next_is_whole` in `postgres_source/kept_copies/last_copies.rs`, with and without a crash.
- **Cost:** The old store's files stay until its successor answers. Each copy has a new control file, `contents`.
