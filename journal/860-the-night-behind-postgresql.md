# The whole night behind PostgreSQL, on separate machines

- **Topic:** Behind PostgreSQL

**The question that only separate machines can answer.** Behind a real PostgreSQL 18, beside a physical standby, does the whole night stay exact and within 1 s on the slowest replica,
the 20 GB commit included? That is 60 million rows in one transaction with 5,000 savepoints, 300 more jobs, decoders of 256 MB, twelve replicas in three regions, links with jitter
and a capped slot. After each fault, is there no copy, and are replicas fresh within 2.5 s of its end, or a fifth of a long outage? Where does the time go?

Thirteen copies of 20 GB fit neither one machine's disk nor its cores.
