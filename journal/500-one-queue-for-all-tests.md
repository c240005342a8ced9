# One queue for all tests

- **Topic:** Testing

## The problem

`make test` took 35 minutes on 32 cores. Some 45 test programs ran one after another, and then the tests behind PostgreSQL ran again on `pgoutput`,
even the 300 or so that name their front end. A semaphore in the harness admitted three heavy tests on any machine, and 213 runs passed through it.
It knew nothing of other checkouts, and nothing recorded what a test cost.

## Options

| Option | |
|---|---|
| Both passes at once, under libtest | Tried [earlier](441-what-the-first-fixes-cost.md): the load passed 200, and a test timed out |
| nextest | Not tried. It has weights and a process for each test, but its slots belong to one run, so two checkouts would each fill the machine |
| **A runner of our own** | [Built](../tools/runner/src/main.rs) |

## Decisions

- **A slot is a lock file named after a core.** The kernel frees it when a run dies, and `taskset` divides the machine with no setting of ours.
- **One run at a time may hold slots while it waits for more.** Without holding, small tests starve a large one. If all may hold, two runs deadlock.
  The first version let a run take that right again at once. One checkout then held 31 of 32 slots, and five others waited for minutes. Now it lets the others ask first.
- **The harness tells whether a test used the default front end,** by making a file when it is asked for the default. A list, or a marker in each test,
  would go stale, and a stale entry would drop a run unseen. The price is that the second run starts after the first has ended, and that any bare
  command, such as `freshet status`, counts as a use.
- **A supervisor stands between the runner and each test.** A process group does not hold the nodes of `freshet cluster up` or a server that `pg_ctl` starts.
  A subreaper does, and it also sums their processor time.
- **Memory is anonymous memory, sampled twice a second.** Resident size would count the binary's pages once for each node.

## The template

`initdb` took 0.63 s of processor time, and a copy of its directory 0.05 s (PostgreSQL 15, one run each). Copies share a system identifier, by which a decoder
tells servers apart, so only a test's first server is a copy.
