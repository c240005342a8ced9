# A killed replica's spools, a full leader, and a removal that waits

- **Topic:** Losing the primary

**A restore could end before a commit that the replica had shown.** A spool's index is written at a checkpoint, every 500 ms. After a
kill the chunks were in their files, but nothing said where each began. A test met that in one run of four ([147](147-three-voters-under-real-faults.md)).

| Option | Why, or why not |
|---|---|
| Sync the spool before its commit shows | Puts a sync of up to 16 MB in the way of every later commit. |
| Write each entry of the index with its chunk | The index could then name lost data, and every start would have to read and sync the tail again. |
| A header of 24 bytes before each chunk, which only a restore searches for | Chosen. An ordinary start still fetches the tail again, so its rules are as they were. |

A chunk that is found must pass its checksum and follow on from the last, and the commit's checksum still covers the whole.
After a loss of power the bytes may be gone, and the restore still says where it stopped.

**A leader with a full disk refused writes for good**, though two voters had room. Voters now tell each other whether they have room, and a
full leader hands over. It does so only if a *quorum* has room. With one such voter, writes would go on until the other two had used up their
reserves, and then not even DROP TABLE could commit. `voters lead` refuses a full voter, which would only hand the lead back.

**A pending removal can stop writes with two of three voters up.** Remove c, and let b fail before it has the change. The change needs a
quorum of a and b, and nothing may follow it until it commits. The script `removal_waits_for_those_that_remain` shows it.
Committing it with a and c would not help, since the group is then a and b. Withdrawing it is unsafe while b may hold it unseen. So this is
the risk of any group of two, from a moment sooner, and we left it. But status said that two of three were in contact and enough. It now lists the
members that the commit waits for, and the guide says to add before removing.

**The first heartbeat is sent at once again.** It had been put off by one period because two crash tests failed: it could be the write at which
the power went, in the middle of their audit. The tests were wrong to count on an idle primary's writing nothing. The audit may now be refused, but
only with `57P01` and only while the machine is down. The next start is then held to the same acknowledged commits.
