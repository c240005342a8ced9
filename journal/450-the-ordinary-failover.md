# The ordinary failover

- **Topic:** Behind PostgreSQL

Every test of a failover had killed its primary, which resets connections, beside a standby that was level. A real machine dies in silence, its standby
is a little late, and a manager promotes that ten seconds on. Told that way, `794afb5a` showed commits that the failover lost in 2 of 8 deaths with no link
slowed, and stopped replicas for a whole copy after failovers that lost nothing.

## When a standby is given up

| Option | Outcome |
|---|---|
| After five seconds, as before | A dead primary sends nothing, so the standby is always blamed |
| A patience longer than the session's 30 s | Each lost standby would stop replicas for that long. Not built |
| **After five seconds, once the primary has answered a later question** | Chosen. The prober asks twenty times a second anyway, so it costs no query |
| Never | `--standby-patience forever`. As a default, any standby's outage would stop all replicas |

A standby's clean stop cost 5 s of lag. It is now given up as soon as it refuses us *and* the primary has no sender for it. The sender alone is not
enough: it also goes when the standby is promoted, when a link is reset, and in the moment in which a primary crashes. An ordinary user cannot see whose
a sender is. The standby's `primary_slot_name` tells, and without a slot the senders are counted. A standby outside the URL upsets that count, and then the five seconds apply.

## What counts as a loss

A server had to have all the WAL that the stream had passed. It must now have only the WAL up to the last commit and landmark that replicas show.
The proofs were already about those two, so none changed. But the stream's place then lies in WAL that the new primary writes anew.

| The place is | Outcome, by reading |
|---|---|
| Left alone | Waits for new commits pass at once, and heartbeats say that replicas are current |
| Moved to the end of the shared WAL | After a restore, new commits lie before that too. The slot would be confirmed past them before they are read |
| **Moved to what replicas show, or to the slot if that is later** | Chosen. Both histories have all before it |

Two cases stay losses. A server that has kept its start time and timeline and lost WAL was put back with its memory, and nothing else would notice that.
And a proof that needs the slot shows in the stream's moving on, so it is not tried where the stream must step back.

## Not done

The tests whose clients write through the failover still crash their primary, since those clients would hang on a silent one.
The random schedule of histories has no silent death either.
