# What three regions taught

- **Topic:** Regions

The figures are in [the benchmarks](244-earlier-benchmarks.md#three-regions). No run lost a commit or gave a wrong answer.

## Every fault that we found was in how we used TCP

The simulator's links have delay and a rate, but no congestion window and no buffers that grow. It had put a change of
upstream at 0.85 s across 140 ms. Real links added four things that it cannot show: a send buffer that caps a connection,
BBR's pauses, windows that shut while a stripe idles, and receive buffers that grow late. [Entry
39](039-filling-a-long-link.md) has each.

The third showed only under a *light* load, which we ran just to have something to set beside 200 replicas. A long link
has to be measured at several rates, and not only at the peak. No test on one machine guards these four.

## Measure the network beside the system

Single replicas sometimes fell a second behind, even at 2,000 transactions a second. We suspected the disk first. So for
three nights each machine ran a small program that timed a sleep, an append to a file, and one byte's trip to its
upstream. Sleeps and appends were never 150 ms late. The byte was, some twenty times, by up to a second, and the worst lag
of each night fell on one of those moments. Some of them stopped only the meter's own path, so they count as lag that no
reader in that region would see.

We could hide such a stall by leaving an upstream sooner than after 0.4 s of silence, or by following two at once. The first
would move replicas for every hiccup, and the second doubles the bytes into a region. We did neither, so the worst lag is
the network's worst stall, and two nights of five passed 1 s.

## A long cut is cheaper than we feared

We expected to need a `--retain` large enough for five minutes of commits, 2.7 GB. With the default, the lead took a seed
of 2.9 GB, which is hardly more. Its followers then seeded from it, inside the region. They spent half a minute asking the
decoders in vain first, but it cost no time, since the lead was not ready before then. A seed grows with the database,
though: at 1 Gbit/s, five minutes buy about 35 GB. Beyond that, raise `--retain` on the decoders.

## The job's commit takes two round trips

Small commits show on a far replica one round trip after their acknowledgement, by a meter at home. A job's commit often
took two: 112 and 151 ms where small ones took 61 and 81. The likely cause is that its last chunk comes as a burst on the
bulk lane, which TCP or our own window lets through in two rounds. It does not grow with the job's size, and we left it.

## A thousand replicas

With 200, the primary and the decoders sent the same bytes as with 12, to the megabyte. The cost is on the replicas: at
only 2,000 transactions a second, each used about an eighth of a core, besides the network's share. Commits are forwarded
as they come, in frames of a few transactions, so at a low rate the work is mostly waking up. At one replica to a machine
that is nothing. What would tell at 1,000 is [the tree's depth](037-the-tree.md): every hop adds its own stalls to all the
replicas below it.

## Not measured

TLS across these links; packets of 1,500 bytes; a link that loses packets at random; a job of 60M rows; and a job that
commits just after a change of upstream.
