# An optional wait at a large COMMIT

- **Topic:** The store

**The problem.** However cheap staging is, a link or a machine can be too slow for a job. The replica then stands at the job's commit, and so
does every commit behind it. If the COMMIT itself waited, the job would show no later, and the others would stay fresh. A trial outside the
tree, with a client as the throttle, took the worst lag from 9.5 s to 0.2. But it slows the job, so it is off by default and in no benchmark.

The primary must learn how far each replica has staged, through decoders and other replicas.

| Option | Why, or why not |
|---|---|
| Each follower tells its upstream, ten times a second | Exact and prompt. But every link would carry every open transaction's position, whether or not anyone waits |
| The primary asks down the tree | Followers dial their upstreams, so this needs a new protocol in both directions |
| **The status reports that already reach the voters** | One more field, and no new message. They are a second or so old for each hop, and list only the eight oldest transactions |

No promise rests on the wait, so hearsay will do. A replica that is silent for 8 s, does not answer queries, or applies at commit is not waited
for. Nor are a transaction's last 256 runs, or each one of middling size would wait seconds for a report. Tests show that the wait begins, ends and keeps its
limit. We have not measured what it does to lag.
