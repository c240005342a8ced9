# A small decoder of PostgreSQL could end because it starts its program again

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** With `--memory 64MB`, a decoder that was started through the dynamic loader exited with 127. One whose program had just been deleted went on with a warning, and
  then died of its first SIGPIPE.
- **Cause:** It [starts again](copying-wide-rows-exceeds-least-memory.md) to set `MALLOC_CONF`. It gave the loader the arguments that were meant for the program. And an `exec`
  that fails leaves SIGPIPE deadly.
- **Fix:** It passes on the kernel's command line, and after a failure catches SIGPIPE (`crates/freshet/src/node/process.rs`).
- **Tests:** `a_small_decoder_starts_also_through_the_dynamic_loader` and `a_small_decoder_whose_program_has_been_deleted_outlives_a_broken_pipe` in
  `tools/e2e/tests/e2e/command_line.rs`.
- **Cost:** None.
