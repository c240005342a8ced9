# A restore from a dump goes unnoticed if the URL names a second host

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** That host was gone too. The replica went on showing 1,000 rows that the source had lost, and kept no copy. `--salvage` can read its own directory, until that is emptied.
- **Cause:** [Another server at the source's address](restore-from-a-dump-leaves-nothing-to-salvage.md) counts as a loss only if that is the only address, since the source may be at the other.
- **Fix:** A stranger that stays for five seconds at the host where the decoder last had its session counts as a loss, unless another host answers as the source. Replicas then keep a copy. A stranger at any other host still counts for nothing. Keeping a copy without withdrawing the rows was not built: the server that was followed is gone from its address, so nothing speaks for the rows.
- **Test:** `kept_copies::last_copies::so_it_is_if_the_url_also_names_a_host_that_is_gone`.
- **Cost:** If the source is at a host that does not answer, replicas refuse after five seconds and not five minutes, until a session there has caught up.
