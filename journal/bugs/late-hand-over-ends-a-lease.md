# A hand-over that arrived late elected a leader within the old one's lease

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** By reading, and then in a script. The leader's `MsgTimeoutNow` was held up, so it gave the hand-over up and renewed its lease. It was then cut off,
  and the message arrived. Two voters led at once, and the old one could answer reads without the new one's commits.
- **Cause:** The election of a hand-over waits for no lease, and the message is good for the rest of its term. Since it has
  [a connection apart from the entries](wide-row-deposes-the-leader.md), it can be late while its receiver's log is up to date.
- **Fix:** A leader that has sent that message never goes on in the same term. If nobody has taken over after an election timeout, it steps down.
- **Test:** `crates/consensus/scripts/late_hand_over`.
- **Cost:** a hand-over to a voter that fails at that very moment now costs an election, and ends the open transactions as one that succeeds does.
