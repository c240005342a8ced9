# A replica went back in time when the decoder turned to a standby that lagged

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of histories, disks and copies.
- **How it showed:** After the followed standby was lost and taken out of the URL, a replica showed 1,445 orders and then 174. The primary had lost none.
- **Cause:** A standby's short WAL was taken for lost commits, and its older state was copied.
- **Fix:** A session waits for a standby that has yet to replay what replicas show, unless its history has forked or the URL's primary lacks those commits too. With no primary in the URL it waits while the standby holds the rest, or receives more.
- **Test:** `another_standby_is_copied_only_once_it_has_all_that_replicas_show` in `tools/e2e/tests/e2e/postgres_source/standbys/freshness.rs`.
- **Cost:** The copy begins later by the standby's lag. Replicas refuse meanwhile if its replay stands still for five seconds.
