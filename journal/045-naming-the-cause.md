# Naming the cause of lag

- **Topic:** Operation

**The problem.** A replica that was behind said "the processor or the disk is the limit", and never mentioned its memory
budget. Each of the three has a different cure, so that was no help.

**Options.** The machine's pressure files (PSI) say that *something* waits, but on a shared machine not who. Timing each
stage would add work to every commit, and a stage's time still mixes the three causes. The kernel already keeps, for each
thread, the time that it ran and the time that it was runnable but queued. Time in I/O it keeps only with delay
accounting, which was off here, so we sample the state `D` five times a second. Only the third option was built.

So the role says *where* work piles up, the threads of that stage say *why*, and one pure function puts it in words.

**What the pressures look like**, as the mean number of storing threads in each state, in one typical reading of
`scripts/pressure.sh`. The machine was shared, with a load of 30 to 90 on 32 cores, so every figure here is rough.

| | running | queued | in I/O | store stalled |
|---|--:|--:|--:|--:|
| one core, beside three busy loops | 0.19 | 5.39 | 0.00 | 0% |
| a disk of 15 MB/s | 0.06 | 0.05 | 3.25 | 100% |
| `--memory 128MB` | 1.75 | 0.79 | 0.21 | 100% |

**The runs**: 10,000 small transactions a second, and eight jobs of a million narrow rows, flat out. One run each. Every
answer was right. The first two pressures are lifted 20 s after the jobs end, and that is what bounds their lag.

| | worst lag | peak memory | named |
|---|--:|--:|---|
| processor | 21.5 s | 250 of 512 MB | `processor` |
| disk | 31.7 s | 245 of 512 MB | `disk` |
| 128 MB | 1.7 s | 89 of 128 MB | `memory` |
| 512 MB, as the advice then says | 35 ms | 239 of 512 MB | nothing |

In the disk run the primary did not hold its rate (9,430 a second); the slow file system lay in a file on the primary's own
disk. With a link of 40 Mbit/s, `link` was named while the job was still open and lag was still low.

**Wrong guesses.**

- That a tiny budget would be easy to provoke. It was not: in four runs at 80 or 128 MB the replica kept up, or nearly, and
  rightly named nothing. It takes several jobs in key order. The worst run, at 80 MB and a load near 90, reached 7.1 s.
- That there is one cause. On a crowded machine a cramped store also waits for cores, because it merges so much more. So
  the budget is named first, and the other shortage after it.
- That the link is whatever is left over. At a load of over 100, a decoder blamed the loopback "link" for 0.6 s of lag.
  Late commits are now the link's fault only if the upstream is known to have had them. An upstream that is too busy to
  send still looks like a thin link, and the words say so.
- That lag is the moment to speak. In the first disk run the stagers were hopelessly behind for 20 s while lag was under
  60 ms. So a backlog of 100 MB in an open transaction gets a diagnosis too.

**Still weak.** The thresholds come from this one machine. The window is five seconds, so the verdict trails a change by that
much. A primary's own pressure is not measured.
