# The order of an upgrade

- **Topic:** Operation

Some replica must answer throughout an upgrade, though nodes of wire versions 7 and 8 refuse each other.

One way is to let new nodes speak the old protocol until all have been replaced. Then the decoder must also *write* format 7
until told otherwise, since frames cross the wire as they are, and every new record needs a switch. It was not built.

The other uses two facts. A running replica answers while it is cut off, and a restarted one answers once it has caught up.
So one replica moves together with the decoders and voters, while the rest answer from what they have. They follow one at a
time. This needs no code. The price is that the others show no new commits until their turn, and that the built-in primary
pauses its writes for one restart.

`formats::upgrade` runs that order behind `pgoutput`, the physical WAL and three voters, with two decoders and two replicas.
The first nodes are killed with two jobs open, and one decoder is a migration behind. A client asks the replicas all the
while, and the test fails the moment that neither answers. Afterwards one job commits and one aborts (behind the voters both
have aborted), answers equal the source's, `freshet verify` passes, no node has filled itself again, the source's log shows
no read of rows, and the old binary refuses each directory without changing it. With the binary of `1c593c10` all three pass.

The test's first form looked for `COPY` in the source's log. It also checked that the log of the *first* copy had that word,
and so found that it does not: tables are read by `SELECT ctid`. Without that check it would have passed whatever happened.

`make test` cannot build the last release, which takes 90 processor-minutes. It runs the same order on one binary, and starts
nodes on the directories that the old one left. Those samples have no source, since a PostgreSQL data directory is tied to
one major version. So only `make upgrade` can see a new default that makes the decoder copy a table.
