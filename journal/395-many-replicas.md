# Many replicas behind PostgreSQL

**The question that only separate machines can answer.** Do 48 replicas in three regions, 80 ms and 1 Gbit/s apart, all stay within 1 s of a real
PostgreSQL that takes 2,500 application transactions a second beside jobs, while they all serve reads? Does the source pay what it pays for one? What
do readers see when the active decoder's machine, a region's lead and the source's primary vanish without closing a connection? And what do `pgoutput`
and the first copy make of a long link? One machine cannot say: 48 replicas at that rate need about 70 cores, and its kernel cannot delay packets.
