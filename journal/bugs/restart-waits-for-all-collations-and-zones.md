# With text in a key, commits after a restart of the source wait until all its collations and time zones have been read

**Open.**

- **Kind:** Memory and delay
- **Found by:** timing restarts of a source whose default collation is ICU's, and which has 733 collations.
- **How it showed:** The stream was back after 1.26 and 1.36 s, and after 0.38 and 0.39 s while no key had a collation. On `794afb5a` a commit showed after 0.3 s either way.
- **Cause:** Before it streams from a new run of a server, `Session::follow` has `SettingsWatch::look` read everything: defaults, roles, zones and every collation. A failover takes the same path.
- **What a fix needs:** To probe only the collations of keys before the stream starts, and leave the rest beside it.
- **Test:** `delays::a_collated_key_does_not_hold_up_commits_after_a_restart` is expected to fail sometimes.
- **Cost:** None so far.
