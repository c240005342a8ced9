# With text in a key, commits after a restart of the source wait until all its collations and time zones have been read

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** timing restarts of a source whose default collation is ICU's, and which has 733 collations.
- **How it showed:** The stream was back after 1.26 and 1.36 s, and after 0.38 and 0.39 s while no key had a collation. On `794afb5a` a commit showed after 0.3 s either way.
- **Cause:** Before it streams from a new run of a server, `Session::follow` has `SettingsWatch::look` read everything: defaults, roles, zones and every collation. A failover takes the same path.
- **Fix:** Only the collations of keys are probed before the stream starts. The rest is read beside it.
- **Test:** `repeated_keys::a_collated_key_does_not_hold_up_commits_after_a_restart` keeps the zones from being read. It replaces one that went by the clock.
- **Cost:** One more query of `pg_collation`.
