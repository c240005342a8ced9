# How one node shows the whole cluster

- **Topic:** Operation

**The problem.** A node knew its upstream's peer address, and nothing else. But a dashboard that needs a list of nodes is
out of date on the day that it matters, and the diagnosis needs the upstream's status to tell it from a thin link.

**Options.**

- *The browser asks every node.* It needs that list, a route to every HTTP port, and cross-origin headers.
- *Everyone tells everyone each second.* The whole roster would cross every link, the long ones too, with nobody looking.
- *Statuses ride on the commit lane.* Nothing else may queue there.
- **Up always, down when someone looks.** Each second a follower calls its upstream on the peer port, which is the one that
  has mutual TLS, with its subtree's bulletins, and gets the upstream's own back. A question about the whole cluster climbs
  to the root. Each hop waits three quarters as long as the one below, so a dead node or a loop needs no special case.

Only the last was built. Each call is a new connection, so it holds no place among an upstream's peers, and there is nothing
to repair after a change of upstream. A bulletin carries five minutes of its node's lag, so a page has a history as soon as
it opens. It also carries its age, and not a time, so no clocks are compared.

**Measured**, on a shared machine, so roughly:

- 150 idle replicas in three regions, asked at a leaf: all 153 nodes in 57 to 69 ms. That was 175 kB of JSON, or 12 kB as it
  is packed between nodes, with half a minute of history each. The oldest bulletin was 4.5 s old. The primary's whole process
  used 2.7% of a core, and a decoder's 4.4%. 200 replicas, and TLS at this size, were not tried.
- In a cluster of nine during a job, the monitor's two threads took 0.15% of a core on the primary, 0.4% on a decoder and
  0.9% on a replica. They add no code to a commit's path, but take the locks that `/status` takes, five times a second.

**What it cannot do.** Without the primary, the decoders are separate roots, and each knows only its own followers. So the
page says "not heard from", and never "down". `freshet status` takes several addresses, and joins what they know.

**What reading the logs found.** A healthy night logged nothing after its start, as it should. But a replica that fell behind
logged nothing either, and nor did a primary whose commits were waiting for a copy; with both decoders gone, its status named
only the first missing decoder. And a primary that had just started announced that it was "following again". All are mended.
