# Behind a paused standby, the decoder opened sender after sender

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** While a table waited for its copy, the standby logged "unexpected EOF" again and again.
- **Cause:** Each look [read the next record](copy-from-a-standby-doubles-a-commit-that-drops-tables.md) anew.
- **Fix:** A connection remembers it until replay moves.
- **Test:** `standbys::slow_commits::the_record_before_which_replay_is_paused_is_not_read_again_and_again`.
- **Cost:** None.
