# The compiler built a program in which percentiles ended the node

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** The whole test run of `c53f2789`, and then a model-run reading of the optimised code.
- **How it showed:** A general protection fault, with no word in the log, in 12 of 22 plain queries.
- **Cause:** Rust 1.95.0 copied a `Result<Value, SqlError>` with `movaps` into a stack slot that was aligned to 8. `Value` was aligned to 16 by
  `Numeric`'s `i128`.
- **Fix:** `Numeric` is aligned to 8, and `Value`'s alignment is asserted. A few other types hold such integers (`IndexId`, `Used`, the sums of an
  interval), so `tools/alignment` checks the whole built program, in `make test` and `make dist`. It finds six such instructions in a build of `706dbbda`. A node that dies of a fault now says so.
- **Test:** `the_program_has_no_instruction_that_must_fault` in `tools/e2e/tests/e2e/package.rs`, and `a_node_that_dies_of_a_fault_says_so`.
- **Cost:** A stack's overflow is logged as SIGSEGV, without its thread's name.
