# Replicas that come and go, and one that is full

- **Topic:** Behind PostgreSQL

## The problems

1. The decoder remembered the last 32 callers. After 33 replicas had come and gone it had forgotten the one that stayed, and
   the next joiner had the whole source copied.
2. 17 of 20 replicas that started with the decoder took a whole base backup from the first, and were healthy after 20 s and not 10.
3. A replica whose disk a job had filled said `ready` at 130 s of lag. Neither the job's commit nor a later delete freed it.

## Donors

A follower is now kept for as long as it has a link, and only the last 32 of those that have left. Raising the bound would only
have put the fault off, and each dead address costs a joiner a dial. Those with a link are asked first, the oldest first.
One donor therefore serves all. Spreading them needs to know which have a store, since a joiner keeps its own callers waiting.

## The first copy

To offer the stream's start whenever the stream holds it would have a joiner replay days. So that comes first only during the first
copy. And a replica whose own base backup is empty no longer keeps callers waiting for its store.

## A full disk

`/health` fails at ten seconds of lag, which is the promise of a healthy replica. To fail at once would take out every replica
that brushes its reserve.

| Way out | Verdict |
|---|---|
| Drop the chunks of a spool that have been staged | Frees a third at most. The store cannot then recover from its own stream, nor feed another |
| Have the source copied afresh | Replicas with equal disks fill together, and the copy needs as much room again |
| Give up the store, and take another replica's if that fits | Built (`d497a77b`, `7416f4a2`), and taken out. The replica answers nothing during the backup, and the guarantees say that reads go on |

The first version took a store from a donor that lagged, and had yet to come to the job. It filled again, in 7 of 10 crowded runs.
A donor must now have reached a position that the source gave after the disk had filled.

The request is a kind of its own. Ordinary ones from several full replicas would have added up to ten seconds of asking in vain, and so to a fresh copy.

**Left.** A full replica still waits for room, and says so in `/health`. A way out must keep the old store answering.
