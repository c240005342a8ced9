# Uneven delay shut the bulk lane

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test of a whole night, on separate machines.
- **How it showed:** With 60 ms of round trip and up to 30 more, a job's rows used 3% of their link. Its commit, and every later one, showed after 34.5 s.
- **Cause:** The window compared each receipt with the quickest that it had ever seen, and so took any jitter for a queue of its own. After the commit only 1 MB could go beyond the window.
- **Fix:** [Probes](../740-a-links-own-delay.md) halve what is in flight, and a delay that stays is the link's own. The rows of a committed transaction go on filling the link.
- **Test:** `uneven_delay_is_not_taken_for_a_queue` and `the_rows_of_a_commit_fill_the_link_from_the_start_whatever_its_delay`, in `stream/src/lanes/window/tests.rs`.
- **Cost:** A link with uneven delay has a queue about as long as that unevenness. A steady long one is 95% used, and was 97%.
