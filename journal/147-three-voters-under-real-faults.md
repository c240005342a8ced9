# Three voters under real faults

- **Topic:** Testing

The simulator runs every task on one thread, so it cannot see a race between threads. The fault suite now runs three real voters,
and strikes whichever leads: kills, pauses, cuts, old, empty and damaged disks, hand-overs and replacements. The audit writes through
the URL that finds the leader, and holds every read through that URL to all commits acknowledged before it began.

**It found a deadlock.** A leader hung for good, without stepping down, just as another voter restarted. Three threads held a lock each:

- one that was telling a decoder how far the log was had borrowed that position, and in the same expression asked whether the voter
  led, which takes the group's stage;
- one that was answering the restarted voter held the stage, and wanted Raft's lock;
- one that held Raft's lock wanted to move the position.

The borrow lived to the end of its statement. The two are now separate statements. We found it by reading, from a log that ended at "this
voter leads"; no test brings the three together at will.

**An outside checker,** which is not in this repository and has its own load, model and faults, then made three runs on three voters, two decoders and two replicas: 220
faults and 62,000 acknowledged commits. Two runs also handed the lead over every few seconds, and one removed a voter and added it
again. It found nothing. All of that was on one machine, where a kill keeps the page cache.

On that machine, with four writers, a rolling restart of all six nodes paused writes for at most 0.08 s, in three runs. A leader whose
followers were both paused failed `/health` after 0.77 s, and closed its sessions after 1.1 to 1.4 s.

**A wrong turn.** All voters must know one voter by one address, so a proxy in front of each must find out who is calling in order to cut
one off in both directions. It first read `/proc/net/tcp`, which took 30 ms with 10,000 sockets on the machine. Slow connections are
retried, so the reads piled up until no link passed anything. On threads of their own they took the whole machine instead. The proxy
now looks through the one process's sockets. That stall also nearly hid the deadlock, whose run we first blamed on the proxy.

**On separate machines,** with real power loss (once of every node at once), old and empty disks and partitions, two runs passed both
the audit and the outside checker: 64,000 and 270,000 acknowledged commits. The load was under 1,000 transactions a second.

**Mended [later](168-what-three-voters-still-lacked.md).** A restore from a replica ends before a large transaction whose spool was not yet synced, even if the replica had shown
it. `the_home_region_is_lost_and_a_far_replica_becomes_the_primary` met that in one run of four.
