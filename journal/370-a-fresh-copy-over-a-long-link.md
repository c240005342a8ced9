# A fresh copy over a long link

- **Topic:** Behind PostgreSQL

*Changes to code or to the manual that this entry describes are at `706dbbda`, and [were taken back](440-the-fourth-stage.md). Its fixes are back since.*

**The problem.** After a failover to a server 200 ms away, a copy of two rows took 63 s, where 0.1.0 took 41.5 ([354](354-outside-checks-of-copies-under-faults.md)).
The server's log showed about 300 round trips, one after another.

| Change | Its part of that log, s |
|---|--:|
| The poller that guards the publication starts beside the making of the slot, and not before it | 8 |
| A session that finds no slot goes on to copy. It used to end, and another began from the login | 6 |
| The settings are read while the old slot is cleared and the tables are checked | 5 |
| The stream's poller gets its connection and statements while the slot is made | 4 |
| A login checks the server's start and learns its encoding in the query that reads back its settings | 3 |
| A query asks for 200 time zones, and not 50 | 2 |

Those parts are read off the log, and were not timed apart. Together the copy now takes **32.0 s,** in one run on a crowded machine.

**Not done.** I first had the settings read until the slot was made, which hides all of their time. But the publication would then stand unguarded for
that long, or else the decoder would need more than the eight connections that it promises. Nor does one poller serve both purposes: its first reading
must be compared with the catalog that the copy begins with.

**The test** counts, and does not time. Its link holds back all answers until the server has answered and no thread of the decoder can run, and then
delivers them as one round. From a decoder's start to the copy's end there were 274 rounds, and are 148. It allowed 190.

It also counted the rounds that delivered nothing, one for every few milliseconds in which the decoder waited for its replicas. So it failed now and then, and on a quiet
machine 25 times of 25, with 210 to 241 rounds, of which 145 to 159 had delivered something. It now counts only those, and allows 180.
