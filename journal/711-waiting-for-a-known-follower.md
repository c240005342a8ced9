# Waiting for a known follower

- **Topic:** Losing the primary

## The problem

Voters [whose disks are all old](bugs/voters-on-old-disks-lead-until-a-follower-calls.md), or that
[have all been removed](bugs/old-members-elect-a-second-leader.md), cannot know it. A decoder can tell them, but they waited
only two seconds for one. Whoever restores a whole site starts the voters first.

## The options

| Option | What it costs |
|---|---|
| Wait for a follower without end | A lost decoder, and then any restart of a lone voter, stops writes until a person acts |
| Wait longer, always | Every start of a primary that has no followers |
| **Wait 30 s, if a follower has ever called** | One such delay for a group that starts with no leader and no decoder. The note is then removed |

The note is the file `followed`. It names no follower, since any that calls will do. One of several voters stops waiting as soon
as the others have a leader. A restore removes the note, and `--trust-disk` does not wait.

This narrows both bugs, and ends neither: a decoder that is later than that still finds the log forked.

## A flag that stays

`--trust-disk` is the operator's word for one start. Left in a unit file, it made every later disk a trusted one.

| Option | What it costs |
|---|---|
| The flag names the log's position | Every runbook, and a start to learn the position |
| **It is ignored if the last start had it too** | A start without it, between two that need it |

The file `trusted` says so, and any copy of the directory from after the first such start has it. A copy from before that is
still trusted once.

## Not tried

Revoking a removed voter's certificate. No revocation exists, and a cluster without credentials would gain nothing.
