# `WAIT FOR LSN` passed on the old primary's word after its address had moved

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A balancer moved the source's one address to the promoted standby, and left open connections alone. For up to 0.8 s, waits succeeded without the client's own commit.
- **Cause:** A wait was confirmed over connections from before the move. A new login looked for a move only once a second.
- **Fix:** With one host in the URL, a wait also has that login made. A host that has just refused a connection is asked again for each wait too. See [who confirms a wait](../451-who-confirms-a-wait.md). [A new server that refuses the decoder](bare-lsn-of-another-running-history-passes.md) stays unseen.
- **Test:** `postgres_source/standbys/successors.rs`.
- **Cost:** Up to 50 logins a second on the source while clients wait, if the URL has one host.
