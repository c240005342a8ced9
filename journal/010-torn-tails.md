# Telling a torn tail from damage

- **Topic:** Logs and the stream

**Problem.** After a crash the end of a log is ragged, and must be cut off. A bad frame anywhere else means
that acknowledged commits are gone, and must stop the node. Both are a checksum that does not match.

**Options.** These were weighed on paper; only the last was built.

| Option | Verdict |
|---|---|
| The log ends at the first bad frame | One flipped bit silently drops every commit behind it. |
| A bad frame is damage if a good one follows | Wrong after an ordinary power cut: unsynced sectors land in any order, and a replica has thousands of unsynced frames. |
| Keep the synced position in a second file | A second sync for each commit, or a figure that is stale. |
| Each frame says how far the log was synced when it was written | Eight bytes a frame and no further write. **Chosen.** |

A bad frame before the furthest declaration is damage; one after it is the tear. To find declarations behind
a gap, recovery searches for a salt that is drawn for each log. The salt is the log's and not the segment's,
so that a segment whose header is damaged can still be read for evidence, and is not dropped as never begun.

**The limit.** Nothing vouches for the frames of the very last sync: damage there looks like a tear. On a
running primary the next heartbeat closes that window.

**What the tests hold.** A power cut at every write of one story, with 100 seeds each; 1,000 seeds of 20 lives
with kills, cuts during recovery and failed syncs; a flipped bit in every byte before the last sync. Ten bugs
were planted one at a time (each of three folder syncs left out, the tail not rewritten or not cut, a failed
sync retried, and so on). Nine were caught. The tenth, a checksum not bound to its place, got through because a
stale frame also has the wrong LSN; it now has a test of its own.

**Wrong guesses.**

- `open` first chose what to check from the newest segment's *header*. That is written when the segment begins,
  and can be many segments out of date: with 1 GB retained, `open` took 490 to 518 ms. Using the declarations of
  that segment's frames too, it took 6 ms (a shared machine, a warm cache, and a tail that was not zero-filled).
- Reading a control file seemed to need no sync. But a process killed between its rename and its folder sync
  leaves a value that the next process reads and acts on, and that a power cut can still take back. `read` now
  syncs the folder.
