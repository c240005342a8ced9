# A replica stopped answering each time that it met the same stale upstream

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** a test that failed on a busy machine.
- **How it showed:** Whenever its decoder seemed silent for half a second, a replica turned to an upstream of a lost history, and refused queries until the decoder had lifted that withdrawal once more.
- **Cause:** The replica forgot whose word the decoder had disproved.
- **Fix:** It remembers that upstream's term, and does not believe it again while its own term lasts.
- **Test:** `a_withdrawal_on_such_an_upstreams_word_is_lifted_by_the_decoder` in `postgres_source/lost_histories.rs` meets it only under load.
- **Cost:** None.
