# A decoder left a slot with no cap on another cluster's standby

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** an independent model-run test of the core.
- **How it showed:** An address in the URL had passed to such a server. Our slot there held 201 MB, with a cap of 64.
- **Cause:** Any host that was in recovery got one.
- **Fix:** A slot is made, moved or dropped only where the system identifier is the source's.
- **Test:** `standbys::slots::a_standby_of_another_cluster_gets_no_slot`.
- **Cost:** One more login for each standby, as a session begins.
