# Regular expressions that give text

- **Topic:** SQL

`~` only asks whether there is a match, on which PostgreSQL and the regex crate agree. `regexp_replace` and its kin ask *which* match, and there they
do not. The crate takes the first alternative that works. PostgreSQL takes the longest match, or the shortest if the first quantifier is lazy, and
then gives the earlier groups the most. So `substring('abcd' FROM 'a|ab|abc')` is `a` in one and `abc` in the other.

| Option | Why not |
|---|---|
| Use the crate's answer | Wrong with no error. |
| Refuse every pattern with `\|` or a repeated group | Those are everyday patterns, and nearly all match in just one way. |
| Write PostgreSQL's matcher | Hundreds of lines, and slow beside the crate's. |
| Match twice, the second time with every preference reversed, and refuse if the groups differ | Built. It passed 3,000 random patterns, but a third way can lie between two that agree. Random queries found one in 76,000: `(.\|\w+)(b*)` on `ab`. |

**Choice.** With no alternatives, no repeated group and quantifiers of one kind, the two agree: the ways to match are closed under taking the later of each
boundary, so the first that greed finds is also the longest in every part. For other patterns the crate's lower layer finds the longest or shortest end. If groups
are wanted, [a small walk](../crates/scalar/src/functions/regex/ways.rs) lists every way to match up to that end, and we refuse unless they all agree. It is much
slower than the crate, and gives up after 200,000 steps.
