# `pg_restore --clean --no-comments` into the source stopped the decoder

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The restore brought our publication back without its comment. At its next connection the decoder refused the source for good.
- **Cause:** Any unmarked publication with the slot's name was refused, though [the next of ours](restore-into-the-source-fails.md) has another name.
- **Fix:** It is refused only if we would need that name (`source/publication_names.rs`). A decoder on an empty disk keeps the later name that it finds.
- **Test:** `a_restore_that_leaves_out_comments_does_not_stop_the_decoder` in `tools/e2e/tests/e2e/postgres_source/owners_work.rs`. Without the fix it never became ready.
- **Cost:** none. Nothing proves that the restored publication is ours, so it keeps its tables until a person drops it.
