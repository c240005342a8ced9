# Lists that write themselves, and a README that leads with a gain

- **Topic:** Testing

**The problem.** Each open bug stood in four places, which were kept by hand: its file, the list of bugs, the known issues and the README, of which the titles were 72%.
Only five of the hundred known issues had a workaround. The journal's index had fallen out of order, with dozens of entries on all subjects under "Testing". And the checks of all this ran in the end-to-end
tests, so a broken link showed only after the product had been built.

| Option | Verdict |
|---|---|
| Keep the lists by hand, and check them | As it was. Every new line went to the end of its section, where any two changes conflict |
| Generate them, and merge with git's `union` driver | No conflicts, but such a merge can double a line or misplace it, and then fails later |
| Generate them by name, with no totals | Chosen. A merge with no conflict is never stale, and `make journal` ends any conflict |

A bug's file now has its kind and its workaround, and an entry its topic. The workarounds follow from the causes, and most have not been tried.

`make documents` builds only `tools/layout`, in a profile of its own so that it never waits for the product's build. Unoptimised, it spent 9 s parsing the tree's Rust.
At level 1 a run takes 3 s, and the first 9.

## The README's figures

Its table had mixed two old commits. It now has one measurement, of [reads during migrations](../docs/performance.md#reads-during-migrations), which repeats on a load of our own
what had been seen behind an application: a standby's readers stalled for 42 s, and Freshet's for 0.1. The machine was crowded, which lengthens the migrations, and so the standby's stalls.

## Samples of an unreleased format

Format 9 had samples before its release, which each change of a stored form had to record again: 9 MB that cannot be merged. Format 10 gets them at its release.
Until then the tests start nodes on the released samples, and on what the build has just written. What is lost is the check that every kind of file has a sample, which runs again at the release.
