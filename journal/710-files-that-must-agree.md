# Files that must agree

- **Topic:** Logs and the stream

## The problem

Each file has a checksum, so each was trusted alone. But a lost write, or a copy of a running directory, leaves one file
old and sound. That made [a decoder lose rows](bugs/decoder-with-an-old-catalog-file-loses-rows.md), and
[a voter lead alone](bugs/voter-with-an-old-control-file-leads-alone.md). And whatever did not open
[was deleted](bugs/store-that-cannot-be-read-is-deleted-as-damaged.md).

## The rules

1. The file that is written most often names the state of those that go with it, and every start checks that.
2. The absence of something that another file names is damage. No other error of the system is: the node stops, and changes nothing.
3. What may be the last copy of a commit is moved aside, and goes only with proof that the commit is elsewhere.

## The files

| Role | File | If it is old | If it is missing or damaged |
|---|---|---|---|
| Decoder | `stream/catalog`, `catalog-patches` | The last frame has another digest. The stream is fetched again | The same |
| Decoder | `protections` | It counts only beside no stream, and the replicas are asked too | The replicas are asked |
| Decoder | `catalog-checkpoint/` | It names its place in the WAL, and is read on from there | The catalog is read with SQL |
| Both | `stream/checkpoint` | The log is replayed from there, or no longer goes back so far | The stream is fetched again. A replica first applies its log |
| Both | `stream/commits/`, `spools/` | They do not hold what the checkpoint says | The stream is fetched again |
| Replica | `copy` | The store that it names is gone, so the true one is moved aside | The store is moved aside |
| Replica | `store/` | The stream is applied again, or does not go back so far and is replaced | It is moved aside |
| Replica | `held-place` | The store does not confirm it | Readers wait for the stretch's end |
| Replica | A copy's `kept-copy`, `copy`, `contents` | They never change in `kept/` | The copy stays |
| Voter | `voter` | The last entry has another term, or a later change of members. Another voter is copied | The same |
| Voter | `wal/` | The witness, the store or the other voters go further | Another voter is copied |
| Voter | `store/` | The WAL is replayed, or does not go back so far | Another voter is copied |

A lone voter has nobody to copy, and stops.

## What was weighed

| Question | Options | Chosen, and why |
|---|---|---|
| How does a log name its catalog? | Search it for patches at each start. A digest in each frame | The digest. The last patch may be gigabytes back, or trimmed |
| How does a WAL name its members? | Search it. Compare two voters' outlines. An index in each entry | The index. A comparison would also refuse the voters from before a restore, and does not tell which side is stale |
| Mend an old `voter` from the WAL? | Replay the changes. Copy another voter | Copy. The changes may be trimmed, and after a restore they name members that have been replaced |
| How is a refusal told from damage? | By RocksDB's error. By opening each file ourselves | Both. RocksDB calls a file missing that it may not open |
| Which unnamed store may go? | Any. Only one that a file `spare` names | That one. A base backup writes `spare` first, and renames it to `copy` last |
| Where does a damaged store go? | To `kept/`, for a person. To `outdated/` | `outdated/`, whose copies go by themselves with a vouch. Each bad bit would otherwise cost a store's room and a person's time. Its stream says where it ends |
| And behind the built-in primary, which gives no vouch? | | It goes once the next store has applied its history. If room is needed, once a donor offers such a store |

## What is left

- Logs of earlier formats have no digest and no index, so the first start after an upgrade is not checked.
- An error of the device in a read still stops the node, or fails the query. It is not fetched again.
