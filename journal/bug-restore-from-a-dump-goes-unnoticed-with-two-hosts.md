# A restore from a dump goes unnoticed if the URL names a second host

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** That host was gone too. The replica went on showing 1,000 rows that the source had lost, and kept no copy. `--salvage` can read its own directory, until that is emptied.
- **Cause:** [Another server at the source's address](bug-restore-from-a-dump-leaves-nothing-to-salvage.md) counts as a loss only if that is the only address, since the source may be at the other.
- **What a fix needs:** To keep a copy once a stranger has stayed and no host answers as the source, without withdrawing the rows.
- **Test:** `kept_copies::last_copies::so_it_is_if_the_url_also_names_a_host_that_is_gone` is expected to fail.
- **Cost:** None so far.
