# One check for every position

- **Topic:** Behind PostgreSQL

## The problem

An old primary that runs on confirms anything over a connection from before the failover. [451](451-who-confirms-a-wait.md) answered that for one question, a wait's,
and one address, the URL's only one, and let the check pass when it could not be made. Each of those three limits gave wrong answers: `max_staleness` passed for a second,
a wait for a second beside another host, both for ever behind a standby, and both while the new primary refused the decoder.

## The rule

`node/positions.rs` gives out every position. It first has a new login made to each host of the URL, and takes all else from the session for which those found no successor.
A slow login is waited for. One that fails, fails the question.

The position for a look at a fork, or at a wait's late commits, skips the logins. The first uses only its error, and the second has just had them made.

## A host that cannot be asked

A dead standby and one that was promoted behind a partition give the decoder and the old primary the same silence. So no rule both passes for the first and fails for the second.

| Option | Outcome |
|---|---|
| Pass after three seconds, as before | A wrong answer for as long as the partition lasts |
| Pass after a minute, by when a manager has fenced the old primary | A guess about software that we do not see. Not built |
| Pass while the primary still streams to it | An ordinary user cannot see whether that sender is alive, and a dead standby would fail all the same. Not built |
| **Fail, and name the host in the log and in `status`** | Chosen for waits and bounds, which clients ask for because they need them |
| Fail the start of a replica too | One dead standby would keep every replica that restarts down. Only with `--standby-patience forever` |

Two cases need no answer. Where nothing listens, no client can write either. And a primary that ours has replaced is silent after most failovers.
It could become a successor only by being made a standby and promoted, all unseen.

## What it costs

- Waits time out, and `max_staleness` refuses, while a standby's machine is dead, until it is back or out of the URL. So they do while the source has no connection to spare.
- With several hosts a wait takes a login where it took a query, so a client that waits in a tight loop gets 50 answers a second, as it did with one host.
- A wait for one's own commit, with two hosts on the same machine, took a median of 17.0, 14.8 and 29.4 ms, against 11.0, 7.9 and 7.4 ms at `d86555c7`. With one host both took 12 to 14 ms.
  Those are three alternate runs of 200 waits, on a machine with three times more work than cores. The new build had little optimisation.
- Each other host gets a login a second.
- Commits do not pass through this check, so their lag is as it was.

## What is left

A server that the URL does not lead to cannot be asked. A second primary of the *same* timeline that the URL names beside the first is taken for a stale copy, as it is when a host is chosen.
