# `WAIT FOR LSN` passes too soon behind a cascaded standby whose primary was restored and is not in the decoder's URL

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the fix of waits](wait-passes-on-a-lost-history.md).
- **How it showed:** The primary was restored and written to, while the followed standby ran on. A wait for that write passed, and the replica lacked it.
- **Cause:** Only the standby can be asked, and it has replayed that LSN in the lost history. [With the primary in the URL](wait-passes-behind-a-standby-of-a-restored-primary.md), the wait does not pass.
- **Mended for a standby that streams from its primary:** A restore ends its receiver, whose process any user can see. From then on no wait passes until the standby has replayed WAL that it did not have, which a restored primary cannot give it. WAL from an archive counts too. To demand a running receiver was tried before, and no wait ever passed behind a standby that an archive feeds.
- **What is left:** The receiver does not end if its sender is another standby, or until `wal_receiver_timeout` if the primary's machine has vanished. A standby that only an archive feeds has none. To us each then looks just as it does beside an idle primary, so a fix would have to refuse every bare LSN while the URL names no primary.
- **Fix:** A wait for a bare LSN fails with `55000` while the URL names no primary, unless `max_source_silence` is 0. The guess from the standby's receiver is gone.
- **Test:** `a_wait_is_refused_while_the_url_names_no_primary_unless_the_session_asks_nobody` in `postgres_source/standbys/waits.rs`.
- **Cost:** Those who follow a standby alone and wait for LSNs must name its primary.
