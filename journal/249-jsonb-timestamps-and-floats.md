# Three slow conversions: `jsonb`, timestamps and floats

- **Topic:** SQL

## The problem

A backlog of 10 kB `jsonb` documents drained from the physical WAL at 8,000 rows a second, where a standby replayed 58,000. Of the one
thread that translates, 60% was in reading rows and 31% in the allocator: each document became a tree, and the tree became text.
With `pgoutput`, wide rows spent a third of their time in one line that parses a timestamp. And
[reading pgvector](248-printing-stored-values.md) meant printing a thousand floats for each row.

## Method

Each function ran alone in a loop, optimised as in a release, on one core of a busy AMD EPYC. Instructions are callgrind's, and times are
the least processor time of three runs. The document is the drain's: 90 objects of five members, so 990 keys and values, in 11,877 stored
bytes that print as 11,041. **No whole drain was timed with these changes.**

| Change | Before: instructions, time | After | Gain in time |
|---|--:|--:|--:|
| `jsonb` in one pass, a document | 928,000, 87 µs | 181,000, 12.8 µs | 6.8× |
| No keyword before `+00`, a `timestamptz` | 9,800, 702 ns | 2,630, 188 ns | 3.7× |
| Ryu, a `real` between -0.05 and 0.05 | 2,670, 245 ns | 410, 40 ns | 6.1× |

## `jsonb`

[Two cursors](../crates/pgwal/src/value/jsonb.rs) walk an object's keys and values side by side, and write into one buffer. Numbers are
printed from their stored groups, and UTF-8 is checked once, at the end. Open containers are a list, so a document that is deeper than
200 no longer costs a copy.

**The roofline.** Copying the bytes takes 0.19 µs, but that is no bound for a document whose average child has 11 bytes. At a guessed 40
instructions a child (an entry, a check, a copy and the punctuation) it would take about 3 µs. We spend 183, so we are four times from that.
The document must first be decompressed, which takes `pglz` 6.3 µs. The two together went from 93 µs to 19, and the standby takes 17 µs for the whole row. So
one thread that also compresses cannot pass the standby on this shape, however fast this loop becomes. That needs several workers.

The guess was that the scan for bytes to escape took most of what is left, since most strings are too short for a vector. It does not:

| Strings | Instructions | Time | Commit |
|---|--:|--:|---|
| **Sixteen bytes at a time, and byte by byte if shorter** | 181,000 | 13.9 to 14.2 µs | `0e519678` |
| A short one checked and copied as a window of 16 bytes that reaches past its end | 204,000 | 15.5 µs | `f140d60e` |
| Eight bytes at a time, in a register | 169,000 | 13.6 µs | Within the next |
| That, and one of 4 to 8 bytes copied as two words | 165,000 | 13.0 µs | `e7843820` |

These were timed later, when the machine was busier. The best gains 8%, which is less than the runs differ by from one minute to the next, so the
plain one stays. The profile is flat: 15% prints numbers, 18% is `Vec` checking its room, and 7% finds where children end.

## Timestamps

The parser looked up the word before a `+` among 60 keywords, which it split from one string each time. In `+00` that word is empty, and
is now not looked up. What is left is a general parser, with two allocations, at about ten times what one for this fixed layout of 29 bytes should need.

## Floats

A float was formatted once to count its digits, and again to lay them out. PostgreSQL's Ryu departs from the published one only where a shorter
form lies exactly between two floats, which takes a large whole number. So a number that prints with no exponent now goes to the `ryu` crate,
and the others go the old way. Five million random floats of each width, from below that range to above it, printed the same before and after. A vector of
1,536 dimensions takes about 60 µs, where it took 380. Replicas print floats for their clients with the same function.
