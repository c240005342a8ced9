# Between the client and the libraries

- **Topic:** SQL

**Problem.** `pgwire` decodes messages and `sqlparser` reads SQL, but neither can be handed a client's bytes as they
come. Reading their sources, and comparing answers with PostgreSQL 15, showed where.

| Found | Done |
|---|---|
| pgwire repairs invalid UTF-8 in a query, so other text would be stored than was sent. | The frame is checked first: `22021`. |
| It buffers a message of up to 1 GB. | Over 33 MB, the body is discarded as it arrives and the client gets `54000`. Closing instead could lose the error in a reset. |
| sqlparser limits its recursion, but builds `1 + 1 + …` in a loop, and dropping the tree recurses. | The tokens bound the depth before a tree is built; the tree is measured after. |
| It tokenizes a whole text at once. | We split statements first, and hold one tree at a time. A long text is parsed twice, because a syntax error anywhere must stop all of it. |
| It refuses COPY options, VACUUM and other forms that clients send. | Commands on the session have a small grammar of our own. Patching tokens was enough only for lock strengths. |

**A row limit without buffering.** A running statement borrows its transaction, and a suspended portal must let other
statements use that. Buffering the result is unbounded, and running it again with an offset is quadratic and sees
other rows. So a query gets a stand-in transaction that holds one view, and is left unpolled between Executes. Only
statements that write or lock are buffered, up to 64 MB.

**Measured** on a busy shared machine. Sending 10 million rows (409 MB) by COPY raised peak memory from 45.6 to
46.8 MB. One transaction with an insert in each of 100,000 savepoints took 2.4 s, and with a million, 21.0 s.

**Wrong guess.** Rust and PostgreSQL both print a float's shortest digits, so only the layout seemed to need work.
Among 100,000 random and round floats, 743 differed: PostgreSQL never prints digits that lie exactly between two
floats (`1e23` is `9.999999999999999e+22`). With that rule, and ties broken to even, none did; nor did 150,000
numerics, dates and timestamps, as text or binary.
