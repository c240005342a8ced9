# `certify` signed with another authority's key

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** It exited 0 and replaced the nodes' certificate with one that no node accepts.
- **Cause:** `ca.key` was never compared with `ca.crt`.
- **Fix:** It is, before anything is written. A used directory that lacks `ca.crt`, and a host that is no name or address, are refused too. Spaces around hosts are dropped.
- **Test:** `certify_replaces_no_certificate_with_one_that_cannot_work`, in [security/commands.rs](../../tools/e2e/tests/e2e/security/commands.rs).
- **Cost:** None.
