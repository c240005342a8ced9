# One folder of credentials

- **Topic:** Security

**Problem.** A node off loopback let anyone read, write and promote. Every node needs to know the same users, also a
replica whose source is PostgreSQL, where nobody can run our DDL.

| Where users could live | For | Against |
|---|---|---|
| Rows in the replicated catalog, with `CREATE USER` | One command reaches every node | Nothing can write them behind a PostgreSQL source. A replica that is seeding or cut off would not hear of a removal. The first user needs a second mechanism, and passwords would pass through SQL text |
| A file beside the certificates | Works the same for every source and state of a node; certificates have to be copied anyway | The operator copies it after each change |

**Choice.** The file, read again at each login. It holds a random `decoy` from which an unknown name gets its salt, so
that the salt is the same at each try and on every node, as a real user's is. pgwire does the SCRAM itself.

All nodes share one certificate, and check a fixed name in it. Any node can become the primary, so a key for each would
limit nothing without revocation; and nodes dial each other at addresses that they learn, which no certificate could list.

Mutual TLS wraps `Env`'s network, so the simulator and the lanes do not know of it. One thing showed through: rustls may
keep written bytes until a flush, and neither the peers' link nor the replies' courier flushed.

**Round trips.** TLS 1.3 adds one to each connection, and a promotion made four connections in a row to each decoder.
Now the rounds of one fencing share theirs. `freshet promote`, for a replica 140 ms from both decoders (through a proxy
that delays bytes and charges a round trip for connecting; three runs each, on a busy machine):

| | Plain | TLS |
|---|---|---|
| A connection for each round | 1.71 to 1.77 s | 2.04 to 2.47 s |
| Shared by the rounds | 1.14 to 1.21 s | 1.58 to 1.66 s |

Early data would hide the round trip altogether, but only for a peer that has called before, and a promotion's are mostly
first calls. It was not tried.

**Cost.** Six nights of `night.sh freshet 2` and `night.sh freshet-tls 2`, at 10,000 transactions a second with a job of
750,000 rows, ran on 32 cores with a load average of 60 to 160. The primary's processor time, load included:

| | Seconds, with the job's own in brackets |
|---|---|
| Plain | 90 (19), 110 (45), 126 (44) |
| TLS | 96 (28), 98 (30), 140 (64) |

That says only that the machine's noise was larger than the cost, and lag said less. A profile of 12 s in the middle of a
job is steadier: rustls and its ciphers had 2.4% of the primary's samples, 1.9% of a replica's, and 5 to 6% of a
decoder's, which does little else. That leaves out extra copying and system calls. [A quiet machine](244-earlier-benchmarks.md#at-full-speed-and-with-tls) later showed 13 to 18% on a decoder, and no
change in the p99 of lag.

Without TLS, all that is added is an empty flush after each write. 200,000 of `SELECT 1` cost a primary 3.1 to 6.7 s of
processor time before (median 6.4), and 3.3 to 7.0 s after (median 6.1), in five runs each on the same busy machine.
