# A replica that a restarted decoder could not serve warned of lost commits

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a test of takeovers that [failed by chance](../505-failures-by-chance.md#what-is-left).
- **How it showed:** The decoder had restarted and trimmed its log. The replica stopped answering, warned that the source may have lost commits, and kept its store.
- **Cause:** A refusal by a later session counted as a loss unless a vouch covered the replica's log. A decoder that has just started has no vouch at all.
- **Fix:** A refusal with neither a vouch nor a withdrawal does not count for 30 s.
- **Test:** `takeover::a_replica_that_a_restarted_decoder_cannot_serve_warns_of_no_loss`.
- **Cost:** If that decoder cannot reach its source, the replica's base backup begins 30 s later. It answers meanwhile, within `--max-source-silence`.
