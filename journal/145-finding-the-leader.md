# Finding the leader

- **Topic:** Losing the primary

**The problem.** With the old guide's URL, psql took 134 s to reach the new primary once the old one's machine was gone, since
the URL had no timeout. And libpq gave up at a node that was starting, though it passes over a PostgreSQL standby that is.

**The refusal.** libpq goes on to its next host after `57P03` only if that comes before `AuthenticationOk`. We sent it after. Now the
node is asked for a database between the password's check and that message, so a stranger still learns nothing. The session keeps
that database and ends with it, because a deposed leader's uncommitted positions are used again. That replaced a list, in each
batch of replies, of the epochs that it rested on.

**Options for routing.**

| Option | Why, or why not |
|---|---|
| Followers forward writes | One more hop and a proxy for the whole protocol, and the client must still find a voter that is up. |
| Followers refuse all logins | Works in every driver with no parameter, but gives up reads on followers, and `verify` and the audit's checks of them. |
| Followers are read-only, and the URL asks for read-write | Chosen. It is what clients of PostgreSQL already do. |

**What real drivers did** with six hosts in the URL: dead, starting, paused, a replica, a follower, the leader.

| Driver | Result |
|---|---|
| psql 15, psycopg 3.3 | Found the leader. |
| psycopg 3.1.7 | **Failed.** Its `connect_timeout` is for the whole list, so the paused host used it up. It must try hosts one by one. |
| JDBC 42.5 | Found it, with a `socketTimeout` in the URL. |
| tokio-postgres | Its `connect_timeout` covers only TCP, which a paused process's kernel completes. It needs a timeout around the call, and hosts in random order. |

So "one URL" is true of libpq, and the guide has a line for each of the others. The audit and the benchmark use tokio-postgres, and
so go through the hosts themselves.

[Later](169-one-url-and-a-night-that-goes-on.md) the server learnt to refuse on request, and JDBC now takes the same URL.

**What is left.** A session on a paused leader waits until that wakes: its kernel acknowledges keepalives. No server can mend that.
