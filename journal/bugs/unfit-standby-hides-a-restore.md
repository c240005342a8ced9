# Replicas went on showing lost commits while a restored standby was unfit, unless the URL asked for a standby

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** It is what was left of [a wider bug](full-disk-hides-a-restore-of-a-standby.md). A standby was restored with its primary, and came back without
  `hot_standby_feedback`. The URL named it alone, with no `target_session_attrs=standby`. Replicas showed the lost commit until the standby was fit, whether or not the decoder's disk was full.
- **Cause:** Such a server was not judged, since it might be an old primary that is catching up, and has lost nothing.
- **Fix:** Every standby is judged (`session/passing.rs`). One that has replayed as far as the stream is judged as a primary is. One that has not is given five seconds, and five more
  with each step that it takes through WAL that it already holds. An old primary holds all that it has sent, so it passes. [The same change](failed-session-hides-a-restore.md) mends the other ways past the proof.
- **Test:** `and_one_whose_url_does_not_ask_for_that_standby` in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`. It now has a source of its own for each of its two cases,
  since the first would leave the second nothing to show. `an_old_primary_that_comes_back_as_a_standby_stops_no_replica` in `unjudged.rs` beside it holds the other side.
- **Cost:** If a URL's only address leads for over five seconds to a standby that lags behind the replicas, they refuse queries until a session has begun. Nothing is deleted.
  A decoder with a full disk logs in once more each second.
