# A decoder with the least budget passed it during a fresh copy

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test, on real processes.
- **How it showed:** With `--memory 64MB`, a fresh copy beside jobs and migrations peaked at 67 MB. A test of that budget had also failed once in CI.
- **Cause:** 33 MB were the program's own pages. Each path that had ever run stayed mapped, sixteen pages at a time, and they were given back only once, at the start.
- **Fix:** A decoder with under 128 MB gives them back four times a second.
- **Test:** `budgets::the_least_decoder_gives_back_the_code_that_it_has_stopped_running`.
- **Cost:** Such a decoder has minor faults for the code that it goes on running.
