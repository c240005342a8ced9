# The advised URL ends a COPY that waits for two seconds

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Through the URL that `cluster up` prints, psql's COPY met a locked key, and lost its connection
  under a healthy leader.
- **Cause:** A session that waits stops reading its socket, and Linux applies the URL's `tcp_user_timeout=2000` to a
  closed window.
- **Fix:** The URL stays, since no other serves all drivers and also notices a machine that has gone. A session that cannot use its input
  takes 512 kB of it into a file four times a second, which opens the window. Taking all that comes would fill any bound in seconds.
- **Test:** `a_copy_through_the_printed_url_can_wait_for_a_lock` in `tools/e2e/tests/e2e/voters/mishaps.rs`, and
  `a_session_that_waits_for_a_lock_goes_on_taking_what_its_client_sends` in `crates/server/tests/sql/waiting.rs`. Both failed without the fix.
- **Cost:** Up to 2 MB of disk for each second that such a session waits. All these files together may take a quarter of the disk's
  room, and then the window closes as before.
