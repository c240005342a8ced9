# Ordering text as the source does

- **Topic:** SQL

## The problem

Behind a database in `en_US.UTF-8`, Chinook's `name BETWEEN 'a' AND 'c'` counted 0 artists for 48, and Northwind's
`upper(contact_name)` gave `ANDRé`. Text was compared as bytes, and nothing said so.

## Whose order

| Option | |
|---|---|
| `icu_collator`, in pure Rust, for everything | Not tried. It has one version of ICU's data, and glibc's order is not ICU's, so it could only be a stand-in |
| Link to ICU | One version for each build, and a binary that needs it. The PostgreSQL 15 and 19 that we test with have ICU 72 and 60 |
| **Call glibc, and load whichever ICU has the source's collator version** | Needs `unsafe`, which is kept to [one file](../crates/value/src/locale/collation/native.rs) |

Equal versions do not prove equal orders, since distributions patch locales. So the source also sorts about 250 words under each collation.
Case is checked apart, for every character that has it, in 21 blocks. That way `upper` survives a difference in version, but for
the scripts that a newer Unicode has touched.

## How it reaches a plan

A collation is not part of `Type`, which every `match` in four crates would have had to mind. The binder derives it beside the type. Where bytes will
not do, it wraps the operands in a function, so no planner can mistake the result for a key's order, and under `C` plans are exactly as they were.

## What went wrong: `strxfrm` is not `strcoll`

DataFusion sorts bytes, so a sort needs keys. We expected glibc's own to do. PostgreSQL calls `strcoll`, and with glibc 2.36 in `en_US` the two
disagreed on 28 of 60,000 random pairs of short strings of letters, digits, spaces and hyphens: `1 A` and `-1A`, for one. Addresses look like that.

| Option | |
|---|---|
| Sort by the first level, and rank ties with a window function | Sorts twice, loses top-N, and holds each tie in memory |
| Give each distinct string a rank as it is met | Holds every string, and cannot spill |
| Read the locale's tables ourselves | Rests on glibc's private layout |
| **Correct the key** | [Built](../crates/value/src/locale/collation/glibc.rs) |

`strcoll` skips some characters at the level of accents. Which ones depends only on the string, so a key can do the same. It took three tries,
each judged by sorting about 25,000 strings from each of ten alphabets by key, and counting the neighbours that `strcoll` would swap. In `en_US`:

| The rule | Alphabets with swaps | Swaps |
|---|--:|--:|
| Skip the last but one of a run of digits and signs | 3 | 1,609 |
| And one more for each Chinese character just before it | 2 | 1,404 |
| And count each byte of a character that the locale does not define, as it does not Korean | 0 | 0 |

The last rule also gave no swaps in `sv_SE`, `fr_CA`, `cs_CZ`, `tr_TR` and `ja_JP`. Only glibc 2.36 was tried. So when a locale is loaded, its keys are checked against
`strcoll` on 4,096 strings, with and without the correction, and if neither agrees the collation is refused.

We also guessed that a column of `JOIN … USING` has both sides' collations, merged. PostgreSQL gives it that of the side that it shows.

## Against PostgreSQL

Two tables of 200,000 random strings came out in the source's order under `en_US`, `tr_TR`, `C.UTF-8`, two of ICU's locales and the built-in ones, behind
PostgreSQL 15 or 19. So did the case, and 13 classes, of every character below 200,000, but for one thing. Under the built-in locales `[:graph:]` took in characters
that the source does not know, because the crate that we asked has a newer Unicode than the standard library, which the probe checks. Those classes are now refused.

The same run showed a query with several patterns compiling each for every row, at milliseconds a time. A node now keeps the last sixteen.
