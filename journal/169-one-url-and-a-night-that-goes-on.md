# One URL for four drivers, and a night that outlasts its leader

- **Topic:** Losing the primary

**One URL.** JDBC ignores `target_session_attrs`, and libpq and tokio-postgres refuse a URL with JDBC's `targetServerType`. So no name that a
driver acts on is common to all. But all four pass `options` to the server, and all try their next host when a login is refused. With
`options=--leader_only%3Don`, every node but the leader now refuses with `57P03`. The scheme is `postgresql://` and the user is a parameter,
since JDBC reads no other form. [145](145-finding-the-leader.md) had weighed refusing *all* logins on followers; this refuses only those that ask.

The test gives each driver six hosts: dead, starting, paused, a replica, a follower and the leader. Two things are out of a server's reach:

- JDBC 42.5 uses its own timeouts. It passes a paused host only because its request for TLS has one, of 5 s.
- tokio-postgres passes over all but the paused host. It has no timeout on a login, and a paused process can send nothing.

**The benchmark ended at a failover**, since it no longer knew what had committed. Allowing a range for the transactions in doubt would have
loosened the closing totals, which are exact. Instead each writer finds out, on the new leader:

| Writer | Looks for | Then |
|---|---|---|
| Orders | the last one in flight whose note is there | counts those up to it, and sends the rest again, timed from when they were first due |
| A job | its marker, if COMMIT was sent | counts it as committed, or begins again |
| The heartbeat | nothing | goes on with the next |

A look is sound only if the old session can commit no more. So no writer gives up on a timeout: it waits until the server ends the session, or
another host says that it leads. One task asks all hosts at once when heartbeats stall, so no connection spends `connect_timeout` on a dead one.
With a single host in the URL, any error from the primary still ends the run.
