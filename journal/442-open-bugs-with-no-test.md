# Open bugs that have no test yet

Each was seen on real processes. The causes are by reading.

## unsent-catalog-pages-overrun-a-small-decoder

- **Seen:** once, at a load of over 200 on 32 cores, `a_decoder_fits_its_least_budget_behind_a_quarter_of_a_million_columns` failed with 64.2 MB of 64. The log said "its pages come faster than the stream takes them".
  Nine of ten runs of that story from outside peaked at 51 to 55 MB, and one at 61. The test is unchanged.
- **Cause:** `UNSENT_BYTES_MAX` in `catalog/mirror/mod.rs` is 8 MB under any budget. A reading holds a lock on the source, so it cannot wait for the stream.
- **What a fix needs:** spilling the unsent pages beyond one share. A lower cap alone could cut the reading of a large shard short for ever.

## job-starves-on-an-overloaded-machine

- **Seen:** in the same run, two inserts of 50,000 and 80,000 rows into the built-in primary had no reply in 120 s. At a load of 160 the first one's whole test took 20 s, and 10 s with its processes at nice -19.
- **Cause:** probably that jobs run on threads of a lower priority, which gives way to other programs too. This has not been proved.
