# The whole text parser, and other languages

- **Topic:** SQL

**The problem.** What a visitor typed decided whether a page failed. Of 1,719 lines of real text, `to_tsvector` refused 17% and `websearch_to_tsquery` 28%.

**The parser.** PostgreSQL's is a table of 77 states with a stack. Ours has a function for each kind of token. Within a host or a path only one
rule ever applies to a character, so going back comes to remembering the last place at which the token could have ended. Phrases, `ts_rank_cd` and
`ts_headline` share one evaluator of queries.

A query is held as its text, which prints `a & (b & c)` without parentheses. One of 25,000 random queries on 18 showed that this matters, under a NOT within a
phrase. That form is refused.

**Letters.** The source asks its C library. If this machine has the same one, so do we; otherwise only characters on which all agree are taken.
Of 19,215 code points tried in four expressions on 15 and 18, one was wrong: U+05C8, a mark that is newer than PostgreSQL's table of widths. It is now refused.

**Stemmers.** PostgreSQL's own, from 14, 15, 18 and 19, were compiled and run beside the crate's. Each language got 120,000 words made of its stemmer's
endings, and up to 60,000 real ones where the crate has a vocabulary. These are the words that differed:

| Language | 14 and 15 | 18 | 19 | What we do |
|---|--:|--:|--:|---|
| Arabic, Hungarian, Portuguese, Turkish | 0 | 0 | 0 | |
| Russian | 10,815 | 10,815 | 10,815 | `ё` becomes `е` first |
| Danish; Finnish | 23; 204 | the same | the same | Words with certain foreign letters are refused |
| French | 1,996 | 1,996 | 2,625 | Words with `ë` or `ï` are refused, and the language on 19 |
| Italian; Norwegian; Spanish | 0 | 39; 0; 0 | 39; 324; 357 | The endings concerned are refused |
| Dutch; Swedish | 0 | 51; 330 | 62,421; 506 | Likewise on 18, and the language on 19 |
| German; Romanian | 0 | 17,272; 41,565 | 18,602; 41,565 | Refused from 18 |
| English | 0 | 9 | 582 | The old guard for 19 missed `exceedly` and words that end in `paste` |

Greek differed in a way that no short rule describes, and is left out. A crate with Snowball 3 would bring back the five languages on 19; none was tried.

**Stop words** come from a crate with NLTK's lists, which began as PostgreSQL's. The differences are listed in `languages.rs`, and the crate is pinned.

**`unaccent`** goes by Unicode's decompositions and a short table, in the blocks where the rules of 14 to 19 agree.

**Not done.** An index on a function that calls `unaccent` is not built, since entries are made with no catalog. Under ICU before 19, replicas are not told
`datctype`, and so refuse most characters beyond ASCII. No server of 19 was run.
