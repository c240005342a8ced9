# Judging sealing and folding

- **Topic:** The store

The store's random histories, the simulator and the fault suite were extended to segments before the store had them, and apart from it.

| Judge | What it does now | Run |
|---|---|---|
| [Random histories](../crates/store/tests/store/model/strikes.rs) | Seal in any order and twice, with cuts before or after. Step a vacuum between other acts. Cut the power, kill, or fill the disk in the middle of either. Flip a bit in a segment | 6,000 histories: from PostgreSQL alone, 88,000 segments, 81,000 folds, 8,200 crashes and 11,000 flips. Then 1,500 with trims |
| The simulator | Each replica draws a size to seal at, or none. Rows are now real rows, so that they are split into columns | 4,000 seeds: 365,000 segments, 82,000 folds, 1,000 base backups with segments. Then 3,000 with trims |
| The fault suite | Tiny budgets seal 32 kB. Each run must see every replica seal and fold | |

None found a wrong answer. Two bugs were found otherwise:

- **A replaced store took its old snapshots' files with it.** A segment is opened when it is first read, and a replica that takes a new base
  backup removes the old directory. We saw it while reading; 4,000 seeds had not. The store now opens its segments as it is retired.
- **A replica behind PostgreSQL died in its vacuum,** on a real server. The table of the source's settings has time zones' names as keys,
  and `Etc/GMT` begins `Etc/GMT+1`. RocksDB sorts by key and position as one string, and a segment by key first. All three judges had
  only keys of one length. Freshet's own tables now stay in RocksDB.

**Two of the simulator's checks were wrong, and now excuse one case each.** It forbade any failed read, and any mention of damage on a sound node. That
held only because the simulated engine reads its files once, at the start. A read may now fail if it names the very segment in which a bit was
flipped on that host, and a replica may say that a base backup is damaged if it names a donor that had such a flip. The second also showed that
the replica blamed its own store, which it no longer does. Flips reached a segment in only 7 of 500 seeds, so they are now aimed there too.
