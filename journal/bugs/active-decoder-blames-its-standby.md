# A decoder that had taken over blamed its own standby for its lag

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** a model-run test of a whole night, on separate machines.
- **How it showed:** Starved of its processor, it logged "its upstream, d1, has nothing newer", while d1 followed it.
- **Cause:** It still took the node that it had followed for its upstream.
- **Fix:** A decoder that reads PostgreSQL holds no other node's status against its own.
- **Test:** `a_decoder_that_has_taken_over_does_not_blame_its_standby`, in `monitor/src/diagnosis/tests.rs`.
- **Cost:** None.
