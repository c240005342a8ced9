# With `--dir`, `verify`, `status` and `recopy` acted on another cluster

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** Two directories had the same ports, and one was down. `verify --dir` of that one said "r1 agrees", and `source recopy` took a table from the other. `voters` had the same fault.
- **Cause:** `Manifest::overview` trusted whoever answered at a node's address.
- **Fix:** A status has the device and the inode of its data directory, and counts only if those are the node's. The first fix compared its process with the lock's holder,
  but a model-run test found that another user cannot read the lock, and so saw a healthy cluster as down. `cluster up` becomes the default of `status` only once all its nodes have answered so.
- **Test:** `commands_for_a_stopped_cluster_do_not_reach_another_on_its_ports` in `cluster.rs`.
