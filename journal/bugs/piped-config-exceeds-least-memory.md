# A small decoder whose `--config` was a pipe could pass its budget

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** By reading. It was listed as a limit of the promise about memory.
- **Cause:** With less than 128MB, a decoder of PostgreSQL [starts again](copying-wide-rows-exceeds-least-memory.md) to set `MALLOC_CONF`. A pipe cannot be read twice, so with one
  it did not, and its allocator kept up to 20 MB of freed blocks.
- **Fix:** It leaves the text in a file in memory, which stays open, and names that in `_FRESHET_CONFIG_COPY` (`crates/freshet/src/node/process.rs`). So a password in it reaches
  no disk, no variable and no command line.
- **Test:** `a_small_decoder_whose_config_is_a_pipe_starts_again_with_what_that_held` in `tools/e2e/tests/e2e/command_line.rs`.
- **Cost:** One open file, which the decoder's own user can read through `/proc`.
