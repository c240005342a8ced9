# The bulk lane starved commits on a thin link

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test of `scripts/thin-link.sh` on a busy machine. No release has it.
- **How it showed:** Commits took 60% of a link of 60 Mbit/s. While a job was open, their median lag was 2.9 s, where `d86555c7` had 15 ms.
- **Cause:** [Allowing for a link's own delay](../740-a-links-own-delay.md) widened the window, until the bulk lane always had more to send. TCP then gave each lane half of the link.
- **Fix:** Receipts say how far the follower has the commits, and the window [shrinks while its pieces overtake them](../813-the-window-on-real-links.md).
- **Test:** `commits_that_need_over_half_of_a_link_get_it`, in `stream/src/lanes/window/tests.rs`.
