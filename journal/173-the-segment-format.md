# Parquet as a container, with an index of our own

- **Topic:** The store

**The problem.** A segment must be cheap to write, since a job's every row passes through it; cheap to read by key, since a replica
serves those too; and fast to scan. It must give back any bytes, because the store does not know its tables' columns, and it must notice damage.

A trial outside the tree, on invoices of 330 bytes, had left these choices:

| | Bytes a row | Encoding, µs | By key, µs |
|---|--:|--:|--:|
| Parquet with its defaults, zstd | 88 | 1.1 | 5,200 |
| Parquet, zstd, small pages of text | 78 | 0.74 | 63 to 74 |
| A format of our own, with FSST | 116 | 1.1 | 9 |

A replica is never promoted, so 9 µs bought nothing. We took Parquet with small pages.

**What Parquet does not give.** Its crate writes no checksums of pages, and its reader wants the footer parsed, and makes a decoder and a zstd
context for each column that it opens. So the file has one more part, which other readers skip: an index with each page's place and checksum, the first
key of each page of keys, each column's bounds, and small dictionaries. We read only that. The crate encodes the numbers and writes the headers and the
footer, and a test reads a segment back with it. We decode pages ourselves, in 70 lines for numbers. We did not time the crate's decoder against ours.

**No catalog.** A row's values carry tags. Each place of a row becomes up to three columns: its kind, a number and a string. One that never
varies takes no pages, so a usual place has one. NULLs, numerics of mixed scale and rows that end early are only kinds that vary. What is no value at all,
such as a delete's payload, goes whole into a last column. The price is that another tool sees `number_2` and `string_5_code`, and not the table.

**As built,** by `examples/segment_costs.rs`, on one core of a virtual machine, with the file in memory:

| | |
|---|--:|
| Bytes for a row of 331 | 87 |
| Writing a row | 1.4 µs |
| Reading one by key; with the file closed | 42; 76 µs |
| Stepping over a head; over a whole row | 10; 380 ns |
| By column: a number; a text of 290 bytes | 0.9; 320 ns |

Writing misses the 0.9 µs that the trial had led us to expect. The trial ran on another machine and other text, and we did not profile the difference.

**Not tried.** Numbers are packed as differences, so fetching one decodes its page of 1,024. Packing each against its block's least would let a
selective filter fetch single values. Unpacking is about a quarter of TPC-H's Q6, but Parquet has such an encoding only for dictionaries.
