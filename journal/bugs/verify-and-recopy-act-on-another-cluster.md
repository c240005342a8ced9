# With `--dir`, `verify`, `status` and `recopy` acted on another cluster

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** Two directories had the same ports, and one was down. `verify --dir` of that one said "r1 agrees", and `source recopy` took a table from the other. `voters` had the same fault.
- **Cause:** `Manifest::overview` trusted whoever answered at a node's address.
- **Fix:** A status has the process's id, and counts only if that process holds the node's lock. `cluster up` becomes the default of `status` only once all its nodes have answered so.
- **Test:** `commands_for_a_stopped_cluster_do_not_reach_another_on_its_ports` in `cluster.rs`.
