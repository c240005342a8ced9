# The planted bugs that were missed, and runs that hang

- **Topic:** Testing

**Problem.** Of the bugs planted in [141](141-an-operator-who-is-not-careful.md), four were missed and one gave no verdict. The four
need several faults within milliseconds, and other rules cover for them most of the time. More seeds would not help, so each has a test
that arranges its moment. Each was planted again, one at a time, and its test failed.

| Bug | Caught by |
|---|---|
| A start keeps its old vote | the script `vote_lost_with_its_disk` |
| A start may vote at once | the script `restart_within_a_lease` |
| Starts are not passed on, over open links | `sim/restarts.rs`: the leader never forgets what the voter had synced |
| Nor when a link is made | `sim/restarts.rs`: a commit is acknowledged with two disks of five |
| A store does not note unpublished commits; or a replica does not tell it of small ones | `sim/restarts.rs`: its files hold a commit beyond its tip |
| A term does not abort open transactions | `sim/restarts.rs`; and seed 2, which hangs |
| The committed position is published under the lock, as in the deadlock of [147](147-three-voters-under-real-faults.md) | a test in `consensus/driver.rs`, with two real threads and no race |

**Hangs.** With the transaction left open, a writer finds a row's holder neither ended nor running, and looks again without ever
waiting. Simulated time stands still then, so no limit in it can help. A thread now watches each run. After 120 s of real time it
prints the seed and ends the process, since it cannot stop the one thread. A seed takes 0.2 s, and the slowest of 1,500 took 6 s on a
machine with twice as much work as cores. A batch also prints each failure at once, its progress, and its slowest seed.
