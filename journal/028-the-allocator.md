# Setting up the allocator

- **Topic:** Memory

**Problem.** `--memory` bounds the process's resident memory, which counts whatever the allocator has been
given back and has not yet returned. Freshet has a thread for each connection, and RocksDB frees on one thread
what it allocated on another. jemalloc's defaults suit speed: four arenas for each core, thread caches for
sizes up to 32 kB, and freed pages kept for 10 s, or for as long as their arena stays idle.

**Measured** with one binary, changing `MALLOC_CONF`: a primary (`--memory 1GB`), a decoder and a replica, with
200 connections at 10,000 small transactions a second and 300 jobs of 4,000 rows at once. Figures are MB, at the
peak and 2 s after the load, from two runs each. The machine had 32 cores and was shared, with a load average
of 64 to 82.

| Settings | Primary, peak | Primary, after | Replica, peak | Replica, after | Decoder, peak |
|---|---|---|---|---|---|
| jemalloc's defaults | 849, 997 | 488, 592 | 313, 318 | 313, 288 | 49, 57 |
| 8 arenas, caches to 4 kB, 0.5 s decay, a background thread | 689, 701 | 290, 297 | 251, 245 | 154, 162 | 40, 43 |
| the same with 2 arenas | 727, 717 | 300, 310 | 233, 248 | 158, 147 | 47, 45 |

With the defaults, one run came within 3 MB of the primary's budget. **Chosen:** the second row, set at build
time in `.cargo/config.toml`, so that nobody has to remember a variable. Transparent huge pages are off too; that
was not measured, since this machine gives them only on request.

**The cost.** Pages that are returned must be faulted in again. At 20,000 small transactions a second beside a
job of 750,000 rows, the primary took 241,000 and 329,000 page faults against 151,000 in both runs with the
defaults, and the replica 281,000 and 463,000 against 140,000 and 160,000. The primary's system time was 22.7 and
24.5 s against 20.1 and 22.2 s. Those runs differed in length, and job times varied by more between two runs of one
setting (1.8 and 15.8 s) than between settings, so the effect on speed is not known. It should be measured again
on a quiet machine.

**Wrong guess.** Fewer arenas were expected to save more, as each keeps freed pages of its own. Going from eight
to two saved nothing that could be told from noise, so eight stay, to spread the locks.
