# A lobby for those who have not logged in

- **Topic:** Security

**Problem.** The flood of [44](044-floods.md) sent a few bytes on each connection. One that sends all it may costs far more:
63 kB of a TLS greeting, or a whole handshake and then a startup packet of 1,500 parameters. It needs no credentials, and
none of it is counted in `--memory`. Resident memory of idle nodes with default budgets, one run each:

| Flood | Before | With a lobby |
|---|--:|--:|
| 4,100 long greetings at a replica's SQL port | +287 MiB | +19 MiB |
| 4,100 startup packets at the primary's | +589 MiB | +60 MiB |
| 1,500 long greetings at a decoder's peer port | +111 MiB | +45 MiB |

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Fewer bytes before login | An honest handshake already costs 27 kB, which is over 100 MiB for a full port |
| Count each stranger against the sessions' memory | The flood would then take memory from sessions and reports that had logged in |
| Few strangers, and the oldest makes way at once | 3,000 jobs that log in together would displace each other |
| Few strangers, and the oldest makes way after a second | A flood keeps the kernel's queue full, and everyone waits behind it |
| Few strangers, and wait only while that pays | Chosen |

**Choice.** What tells a crowd from a flood is that its members get in. So a full lobby waits, but on a stock of patience that
each login adds to. A flood spends it once, and from then on displaces itself as fast as it comes.

**The price.** Logins wait up to 5 s as a flood begins, and peers 0.5 s. A flood from an honest client's own address now has to
turn over only 256 places during that client's login, not 4,160.
