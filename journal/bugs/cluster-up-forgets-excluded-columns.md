# `cluster up` forgot exclusions and credentials

**Fixed.**

- **Kind:** Security
- **How it showed:** on a used directory, the README's command exited 0, and the replicas then gave the passwords, or let anyone in.
- **Cause:** it overwrote `source.toml` and `cluster.json` with whatever it was given. A single node that was restarted without
  its flags did the same.
- **Fix:** a protection stays until it is lifted on purpose. `cluster up` holds its flags against the directory's, by
  [the decoder's own rule](standby-decoder-sends-excluded-columns.md), and refuses without `--lift`. A node marks its directory
  when it has credentials, and neither it nor `cluster up` starts there without them, unless `--insecure` is given.
- **Test:** `a_local_cluster_is_not_started_again_without_its_exclusions` in `tools/e2e/tests/e2e/postgres_source/protections.rs`, and the two
  named `…_is_opened_only_on_purpose` in `security/nodes.rs`. Without the fix each start succeeded.
- **Cost:** such a start is now refused. `cluster up` has `--insecure`, and a directory may have the empty file `closed`.
- **Attack:** `freshet restore` of a closed node gave a directory that started without credentials. It now carries the mark over:
  `a_restored_directory_is_as_closed_as_its_original` in `security/nodes.rs`, where the node let anyone in before.
