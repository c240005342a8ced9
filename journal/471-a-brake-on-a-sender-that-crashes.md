# A brake on a sender that crashes

- **Topic:** Behind PostgreSQL

A sender that died of a segmentation fault was started again at once, and the source crashed 50 to 57 times in 20 s.

A dead sender and a cut link look alike, and the session's other connections may fail first. So the ending of a session is not asked.

| Sign of a crash | Verdict |
|---|---|
| The connection ends with no error | A firewall does the same, and a new slot costs a copy of all tables |
| The postmaster's start time | It stays the same through crash recovery |
| The checkpointer's process id | Its kind is hidden from an ordinary user |
| **The reset time of the background writer's statistics** | Crash recovery always sets it, and anyone may ask |

"The same place" cannot be an equal position, since the second sender may get a few commits further than the first had made durable. So it is
any place before the WAL's end as the second sender found it.

After two crashes the slot is given up, as after three errors. If that recurs within a day, a person must act. A crash with a new
postmaster counts for half: a machine that loses power twice should cost no copy.

The publication that is known to cause it is refused, but only while the database has a partition. The brake covers one that comes later.
