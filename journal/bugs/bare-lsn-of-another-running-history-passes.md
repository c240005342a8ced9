# While two restores of one database both run, `WAIT FOR LSN` on a replica of one can pass for an LSN of the other

**Open.**

- **Kind:** Wrong answers
- **Workaround:** Stop the copy that you give up before clients write to the other.
- **Found by:** a model-run review of the limits that the manual states.
- **How it showed:** Two voters were restored from one copy, under a stopped clock, and both ran. A replica of the first said `success` for the LSN of a write to the second. Behind PostgreSQL the same was seen for a tenth of a second after a promotion beside a running primary, and behind a standby that ran on after its primary, which the URL did not name, was restored. The first could be mended, by asking every host of the URL for each wait.
- **Cause:** The replica's own primary confirms its history, truly. Nothing in a bare LSN says that it came from another.
- **What a fix needs:** There is none for 64 bits. Two restores on machines that share nothing have the same input but for clocks and chance, so no rule gives them different places for certain. The replica then gets the same number and the same messages whichever primary gave it, and must answer the same. To refuse would refuse every bare LSN after any restore. `freshet_position()` names its history, and is refused.
- **What is mended:** A restore of voters goes up to 1 GB further at random, so two under one clock meet only once one has written their distance. Behind PostgreSQL, a wait [logs in anew to every host of the URL](../720-one-check-for-every-position.md), and fails if one is silent or refuses. It is refused behind a standby with no primary. What is left there is a server that the URL does not lead to, and a second primary of the same timeline that it names beside the first.
- **Test:** `nor_if_the_url_does_not_lead_to_the_new_server` in `postgres_source/standbys/successors.rs` is expected to fail. `nor_if_both_restores_keep_running` in `catching_up.rs` tests the voters' distance.
- **Cost:** None.
