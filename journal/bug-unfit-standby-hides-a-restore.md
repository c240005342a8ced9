# Replicas go on showing lost commits while a restored standby is unfit, unless the URL asks for a standby

**Open.**

- **How it showed:** It is what was left of [a wider bug](bug-full-disk-hides-a-restore-of-a-standby.md). A standby was restored with its primary, and came back without
  `hot_standby_feedback`. The URL named it alone, with no `target_session_attrs=standby`. Replicas showed the lost commit until the standby was fit, whether or not the decoder's disk was full.
- **Cause:** `hold_against_in_passing` in `session/mod.rs` does not judge such a server. It cannot tell it from an old primary that is catching up, and has lost nothing.
- **What a fix needs:** To keep with the stream that it was read from a standby, and from which. None has been tried.
- **Way around it:** Put `target_session_attrs=standby` in the URL.
- **Test:** `and_one_whose_url_does_not_ask_for_that_standby` in `crates/freshet/tests/e2e/postgres_source/lost_in_restores.rs` is expected to fail.
