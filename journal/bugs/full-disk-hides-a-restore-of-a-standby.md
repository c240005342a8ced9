# A decoder with a full disk took no notice of a restore if its source was a standby

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** By reading [the fix for a primary](full-disk-hides-a-restore.md). A standby was restored with its primary, and replicas went on showing the lost commits.
  They did so too if the disk had room, and the standby had come back without `hot_standby_feedback`.
- **Cause:** Where no session could begin, no standby was judged, since one that is unfit may merely be behind.
- **Fix:** A standby that passes the check, or that the URL asks for, is judged as a session would judge it (`session/mod.rs`).
- **Test:** `a_decoder_with_a_full_disk_withdraws_what_a_standby_has_lost_and_nothing_else` and `so_does_one_whose_standby_has_come_back_unfit` in
  `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`.
- **Cost:** One login more for each such look. Replicas refuse queries if that standby restarts meanwhile, and only the slot could give proof. An unfit standby that the URL
  does not ask for with `target_session_attrs` was [still not judged](unfit-standby-hides-a-restore.md), until a later fix.
