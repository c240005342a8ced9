# A wide row, or a burst of commits, on a thin link between voters deposed the leader

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A row of 15 MB took longer than the election timeout to cross the links. The leader stepped down,
  and another client's open transaction was ended.
- **Cause:** Heartbeats shared one connection with the entries, and an entry is never split.
- **Fix:** Each voter makes two connections to each other: one for entries, and one for heartbeats, votes and all answers. Each counts only
  while it is the caller's latest, and carries the news of starts ahead of its own messages, so no lease rests on a voter's earlier life. Raft
  repeats a probe at each heartbeat's answer, so a repeat is dropped while the first still waits.
- **Test:** `a_wide_row_on_thin_links_causes_no_election` and `nor_does_a_burst_of_commits` in `tools/e2e/tests/e2e/voters/mishaps.rs`.
- **Cost:** twice the connections and link threads between voters, and a change of the protocol. A router with one long queue for all
  connections can still delay a heartbeat by the length of that queue.
