# A decoder with the least budget passed it, as the program had grown

**Fixed** before it was released.

- **Kind:** Memory and delay
- **How it showed:** `so_does_one_that_reads_their_rows_from_the_wal` failed in 3 runs of 12, with peaks of 66 to 69 MB of 64. The first guess was the new query of indexes, and reading those
  with the first copy instead (`695be644`, reverted) did not help.
- **Cause:** On that test's load, an optimised `1c593c10` peaked at 52 to 53 MB (three runs), and `67308b91` at 58 to 62 (four). Over 4 MB of the difference was pages of files: OpenSSL, and a larger program.
  Half of a decoder's peak was code, and 24 MB of that was resident before it had reached its source, since Linux maps 64 kB around each page that is touched.
- **Fix:** Every node drops its program's clean pages once it has started (`freshet/src/node/code_pages.rs`). Tried first from a debugger, on `67308b91`: 62.4 MB became 46.6.
  Raising the least budget would have broken those who use it.
- **Test:** that one, unchanged.
- **Cost:** a minor fault for each 64 kB of code that is run again, once.
