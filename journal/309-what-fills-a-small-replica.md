# What fills a replica with the least budgets

- **Topic:** Memory

## The problem

Six reports after a hundred jobs [passed the least budget](bugs/reports-over-many-jobs-can-pass-the-least-budget.md), 160 MB, in one run of four.
Sampling `/proc/PID/status` every 10 ms under the same load showed that it was no rare event: runs came within 1 to 8 MB of the budget.

| MB | Before the reports | At the peak | 3 s after them |
|---|--:|--:|--:|
| Pages of the program and its libraries | 40 | 74 | 74 |
| Heap and stacks | 25 | 85 | 19 |
| The same two in 0.1.0 | 36, 23 | 67, 72 | 68, 18 |

With `dirty_decay_ms:0`, which gives each freed block back at once, the heap's peak was 49 MB. So some 35 MB were blocks already freed.
Reading a hundred overlapping segments in excerpts decodes and frees a page for every few rows. The peak comes half way through,
presumably as the last two reports take the places of the first four, on threads that have other arenas.

## Options

One run each, on four cores of a crowded machine, so the times are rough.

| `MALLOC_CONF` | Peak, MB | Of which heap | The reports, s |
|---|--:|--:|--:|
| As it was: 8 arenas, 500 ms | 158, 159 | 85, 84 | 9, 13 |
| 0 ms, as a small decoder has | 125 | 49 | 30 |
| 10 ms | 144 | 70 | 10 |
| 50 ms | 142 | 68 | 13 |
| 2 arenas | 151 | 78 | 14 |
| 2 arenas, 50 ms | 140 | 66 | 13 |
| 1 arena | 135 | 67 | 11 |
| **1 arena, 100 ms** | 136 | 62 | 13 |

We chose the last: the smallest heap that cost no time. It applies where `--memory` and `--query-memory` come to under 224MB,
so that a replica with room for wide reports keeps its eight arenas.

Not tried: dropping the program's pages again while it runs. That would lower the figure and free nothing, since reports use those pages.

## Wrong guesses

We suspected that the tree of segments, the cache of pages or the parallel folds held memory. After the reports the heap is back where 0.1.0's is,
and the least budget allows only one folder. Why the heap's peak is 13 MB above 0.1.0's, in one run of that, was not traced.

## What is left

Code is nearly half of the least budget, and grows with the program. Also, at `--memory 128MB` the fixed shares (96 MiB for code and links, six batches,
and the store's least 16 MiB) come to 141 MB. They have never been full at once.
