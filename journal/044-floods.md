# A flood displaces only itself

- **Topic:** Security

**Problem.** Each port had a limit on connections, and that was the weakness: 512 silent connections to a decoder's peer
port would have kept out every follower that came to reconnect, and the primary's fencing too.

**Choice.** When a port is full, a newcomer takes the place of the oldest connection that has not said who it is, from the
host with the most of those. A small, separate limit on logins in progress was set aside: 3,000 jobs that connect at once
look just like a flood, until they finish.

The first version still gave each connection a thread before it had logged in, and its test passed. A longer flood showed
the price: 20 s of half-open connections at both SQL ports, three peer ports and an HTTP port, while a secured cluster
took 3,000 transactions a second. One run each, on a machine with a load average above 110:

| | A thread for each | Logins share the listener's thread |
|---|---|---|
| Connections opened | 23,844 | 50,772 |
| Primary's threads; open files | 3,785; 18,634 of 20,000 | 141; 3,936 |
| Memory added to primary, decoder, replica | 342, 78, 312 MiB | 103, 41, 28 MiB |
| Worst lag, without and with the flood | 41, 133 ms | 22, 28 ms |
| A transaction's p99, without and with | 33, 4,051 ms | 28, 24 ms |

So a login now runs on the listener's thread, and the socket moves to its session's afterwards. That also holds a flood's
handshakes to one processor for each port. 3,000 jobs that log in at once, by TLS and SCRAM, still all get in.

**Still weak.** A flood from the same address as an honest client, fast enough to turn the whole port over during that
client's handshake, keeps it out. A flood's memory is bounded by the limits on connections, but is not counted against
`--memory` ([77](077-a-lobby.md) makes that bound much smaller). The HTTP port simply drops its oldest connection.

**Timeouts.** A client that reads nothing holds its locks and its snapshot, so it is cut off after five minutes. The limits
on statements and idle transactions are off unless asked for, since the main job is a transaction that lasts an hour.
