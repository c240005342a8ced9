# `VACUUM FULL` deadlocked with the mirror for 30 s

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** On a database that was being written, it waited 30 s for a session of ours that was idle in its
  transaction. Whoever needed that catalog queued behind it.
- **Cause:** The mirror waited, with a cursor open, for the stream to take its pages. The stream waited for the poller, and
  that had queued behind the `VACUUM FULL`.
- **Fix:** A reading never waits for the stream. It keeps up to 8 MB of pages, and beyond that hangs up, sends them, and
  starts again, leaving out those that it has sent. The mirror also comes back by itself from a lock's timeout, which used to
  end the whole session.
- **Test:** `the_mirror_holds_nothing_on_the_source_while_it_waits_for_the_stream` in
  `tools/e2e/tests/e2e/postgres_source/waits.rs`. Without the fix, the mirror let go only when the session timed out.
- **Cost:** 8 MB more of the decoder's memory at most, and 32 queued pages. A large catalog beside a slow stream is read more
  than once.
- **Attack:** A second reader saw that whoever lends a copy its snapshot reads no catalog in that transaction, and ran the
  test behind 14.19, 16.10, 17.6 and 19. Nothing came of it.
