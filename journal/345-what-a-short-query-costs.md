# What a short query costs

- **Topic:** Indexes

## The roofline

Shares of profiles give the prices on this virtual machine. A request costs about 20 µs in the kernel: a read, a write and the client's wake-up. A leaf that is not cached adds about 6, a cached one 1, and a row that is sent 0.3.
A row in RocksDB costs about 4. The last two columns are from one run of 2 s for each, with 10 million orders on four cores. The host was noisy: the standby's own rate by key was 18,000 in one run and 44,000 in the next.

| Prepared query, µs of processor time | It needs | Roofline | Freshet | Standby |
|---|---|--:|--:|--:|
| By key; by UUID | 1 leaf | 26 | 62; 45 | 92; 72 |
| Ten keys | 10 cached leaves | 33 | 83 | 139 |
| A page of 50 by key; by time | 3 leaves, and a cursor or index blocks | 60 | 198; 227 | 171; 219 |
| By e-mail | 2 blocks, 1 leaf | 30 | 144 | 99 |
| The latest 20; by a UUID foreign key | 2 blocks, 5 leaves | 60 | 149; 175 | 140; 159 |
| Three tables; by UUIDs | 3 leaves, and a cursor for the first | 45; 38 | 187; 117 | 188; 181 |
| A tenant's month | 70 cached leaves, 30 rows in RocksDB | 220 | 830 | 420 |
| `jsonb` | 20 leaves | 150 | 410 | 556 |
| A count of 1,000 | 6 blocks | 40 | 210 | 314 |

So we are two to five times above it. No function of ours has over a tenth of a profile.

Over all 30 cases, the geometric mean of our rate over the standby's was **1.22**, and the worst 0.50, for the tenant's month. It had been 0.57 and 0.07. One run before entries were counted had 1.10 and 0.28. None of 3,120 answers was wrong.
That earlier build also ran `freshet bench queries --people 50000` beside a standby, with no writes: **1.48**, and 0.72 at worst, for a page after a row of literals.

## Changes to the executor

Measured as in [343](343-pages-that-point-at-their-children.md), in thousands a second.

| Change | Query | With | Without |
|---|---|---|---|
| A small read by key is first tried as a run, and streamed only if that is too long | Ten keys | 51, 68, 60 | 69, 49, 45 |
| | A page by key | 21, 21, 22 | 21, 20, 23 |
| A small answer is written from the run's own memory | A page by time | 21, 25, 20 | 22, 22, 19 |
| A scan's first page ends at the `LIMIT` | A page by key | 24, 27, 22 | 19, 24, 20 |

**We guessed that six allocations for each row mattered. The first two changes are within the noise.**

Not timed: times are written without `format_args!`, a condition's constant parts are computed once, and the strings of a row comparison are lifted into the template. Before that last change, a page by time cost 488 µs as text and 227 prepared.
A page of groups, and `min` beside `max`, are no longer reports.

The scheduler was suspected, since the mix was at 0.41 from 8 connections and 0.50 from 64. With no change to it, both are now at 1.1.

## What is left

- Beside two reports the mix is at 0.69. Our reports finish seven times meanwhile, and the standby's never. A lower priority for them was not tried.
- A range of keys opens a cursor over RocksDB even where that has no row.
- Under the application's load, in one small run on a crowded machine that dropped most queries, sessions had half of the replica's samples, and folds 13%. Nothing was done about those, and its cores were not measured again.
