# Reading the core, and following the README as a stranger

- **Topic:** Testing

**Problem.** Everything below SQL, some 31,000 lines, had been read only by those who wrote it, and the README followed only
by root, with RocksDB built already.

**What reading found.** No way to show a wrong row. These were all at the edges, where the simulator does not go:

| Found | Cause | Now |
|---|---|---|
| A wiped decoder once exited on a full disk | Its *log* was on that disk. The logging library reports a failed write with `eprintln!`, which panics, and a panic aborts a node. Every role had this. | The line is dropped. |
| A `claim`, `fence` or `jumps` that passed its checksum and did not decode counted as absent | It was called damage, and those three are done without when damaged. | It is refused, as another version is. |
| So did a damaged `jumps` | The other two can be learnt again from other nodes. This one cannot, and without it a swapped folder overrules commits that a decoder holds ([66](066-epochs.md)). | The primary stops, and says what to do. |
| A replica given a folder that was in other use deleted the `store` that it found there | A folder with no `role` counted as empty. | One that holds folders, and no lock or role, is refused. |
| A decoder with `--chunk-size 200MB --chunk-age 60s` panicked | Its chunk outgrew a frame. | A chunk is sealed at 6 MiB, compressed, whatever the flags. |

We have no record of the first exit, so this is only its likely cause; `scripts/full-disk.sh` keeps its logs on another disk.
We filled a tmpfs to within 0, 4,
8 and 16 kB. With the log elsewhere the decoder waited all four times. With the log there it aborted in the first two, and now
in none.

For the last, refusing a large `--chunk-size` would have been simpler, but the flag counts bytes before compression, and one
test needs it large to leave eviction to the budget.

**Left as it is.** Varints and the rows' encoding are our own, since they are formats. So are a ten-line table printer and two
small readers of `/proc`: each crate that would do the job is larger than the job.

**As a new user,** with no root and an empty Cargo folder, the first build took 16 min 44 s with eight jobs on a machine whose
load was up to 200, and 82 minutes of processor time. `make demo` then passed in 57 s on eight cores. The README's two clusters
worked, and so did the operator's guide on eight loopback addresses with credentials, through a lost decoder, a lost disk and a
promotion. The stumbles:

- `freshet source remove`, as the README gave it, lacked its URL, and was refused while the decoder ran.
- By reading: a `RUSTFLAGS` of the user's replaced the flag that our build needs; and a user whom `sudo` refuses was not told
  what to ask for.

There was no Docker engine or running systemd. In a bare Debian 12 folder, `install-dependencies build` gave all that the
build scripts and `cargo check` need; in another the image's second stage ran a primary and a decoder as user 740.
`systemd-analyze verify` passes the unit for each role.
