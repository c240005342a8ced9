# `freshet verify` failed while a spare decoder was down

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** Exit 1, though every replica agreed.
- **Cause:** A node's role was taken from its answer, so a silent one counted as a replica.
- **Fix:** A local cluster's silent decoders are left out, by `cluster.json`. A silent address that was given by hand still fails, since it may be a replica's.
- **Test:** `a_local_cluster_is_verified_while_its_spare_decoder_is_down` in `postgres_source/verify.rs`.
- **Cost:** None.
