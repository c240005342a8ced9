# Holding replies, and when to send them

- **Topic:** The primary

**Problem.** The primary frees a transaction's locks before its commit is durable, so the SQL front must hold back
every reply that rests on it. Doing that at each Sync would give a pipelining client one transaction for each
sync of the log, and five writes to the socket for a transaction of five statements.

**Options.** The first two were weighed on paper. Figures are from a shared 32-core machine with a load average
of 50 to 75: trust the counts of system calls, not the rates.

| Option | Verdict |
|---|---|
| Wait for the log and write at each Sync | Simple, and slow as above. |
| One buffer, written when its highest LSN is durable | Each new commit raises that LSN, so a steady stream could put off the first reply for ever. |
| Two batches: one gathers while the other waits | A batch's LSN is fixed once it is handed over. **Chosen.** |

A batch is handed over whenever the session would otherwise sleep: for input, or inside a statement. The second
case is needed, since a client may want an earlier reply before it frees the lock that the statement waits for.

With 64 connections, each pipelining five prepared statements with a Sync after each, one second at about 22,000
transactions saw 21,950 reads and 21,970 writes. A pipeline of `BEGIN`, three constant `SELECT`s and `COMMIT` ran
150,000 times a second on 4.3 cores.

**Wrong guesses.**

- A statement was first given 1 ms to stop waiting before earlier replies left without it, to save a write on each
  wait for a hot row. Under heavy skew (Zipf 1.5), two runs made 1.30 and 1.29 writes a transaction with the pause,
  and two made 1.17 and 1.34 without. It is gone. A quiet machine, where waits are shorter, might judge otherwise.
- Only rows, tags and errors seemed to rest on anything. But `DROP TABLE IF EXISTS a, b` can say that `a` is missing
  and then wait for `b`, and the notice left during the wait. What a statement says before its rows is now withheld
  until its transaction has been asked.

**The limit.** A statement that computes without ever waiting also keeps back the replies pipelined before it.
