# Who confirms a wait

- **Topic:** Behind PostgreSQL

The rule: only a primary can vouch for a history, and only one that clients can still reach.

## An address that moves

A balancer moves the one address and leaves open connections on the old primary, which confirms waits for the new one's LSNs.

| Option | Outcome |
|---|---|
| Confirm only through a new login | Waits fail while the source refuses logins, as with too many clients |
| Log in only if the server's own address differs from the one dialled | A balancer with direct return keeps the address. It would fail open. Not built |
| Log in only once the primary has lost a sender | A partition leaves the sender for a minute. Not built |
| Check that the LSN is a record's boundary in our history | Some in a hundred are, by chance. Not built |
| **Ask the open connection, and also log in, where a failure says nothing** | Chosen |

The login sets nothing up and runs one query. All waits share it, and two begin at least 20 ms apart. Logins that take over 250 ms for three seconds
are no longer awaited, or a far source would pay six round trips for each wait. With several hosts in the URL, those are asked over open connections, and no login is made.

## Behind a standby

With no primary in the URL, the decoder guessed at a restore from the standby's receiver. That missed cascades and archives, and timed waits out behind a
delayed standby. Such waits are now refused.

With a primary, the history's inquiry runs against it whenever the standby is not seen to replay its present WAL. To stop vouching for any lack of proof
would stop the replicas of a busy standby that is delayed by an hour, after each start of the decoder: the primary has long recycled the last commit.
So a lack of proof counts only if the primary has started since that commit. Evidence of a loss always counts.

That inquiry does not confirm waits. A restore may lose no commit, and yet put new ones where the standby has other records.
So [waits behind a delayed standby](bugs/waits-time-out-behind-a-delayed-standby-after-a-restart.md) still need its replay.

## Two restores of voters

A restore goes on from the clock's position, at 1 GB a second, so that a later one is further. Were it not, the earlier one's followers would stop it.
A random distance of 1 TB would part two restores well, and would reorder those within 18 minutes, which is just when people restore twice.
So the distance is at most 1 GB, one second of the clock. That parts restores whose clocks agree, and leaves the rest as it was.
