# What bulletins cost an auditor's processor

**Problem.** On real machines at the hourly rate, six auditors used 14.3% of a core on a bad day. The target is 10%. Their profiles gave, in points of a core:

| | % of a core |
|---|---|
| challenges, trials and their planning | 4.0 |
| bulletins: applying reports 1.2, scanning the table 0.6, hashing lists 0.3, signatures 0.3, decoding 0.2, and the rest | 3.1 |
| reading and writing peers' messages, of which system calls are 1.1 | 2.9 |
| the scheduler and its polling | 1.3 |
| garbage collection | 0.8 |

Applying a report was nearly all waiting for memory: three dependent loads for each provider, with too much work between providers for the loads to overlap.

## Options

`BenchmarkBadDay` in `agree/suspend` runs 16 auditors in turn, so that their tables are cold. Figures are its processor time for a second at all 16, from one run each on a crowded machine, so they are rough.

| | ms |
|---|---|
| before | 77 |
| **find all of a report's rows, and then work on them** | **62** |
| the same, in pages that keep each seat's opinions together | 97 |

**A wrong guess** was that the layout by seat would win, since a report is one seat's. A report names too few providers to share cache lines, while in a row 64 seats share one, and soon report the same provider.
The pages did make `BenchmarkFlood` a third to a half faster, at 41 MB in place of 28. They are in `experiments/pagedtable`.

Two more changes were chosen from the profiles, and not timed by themselves:

- Remarks and proposals are allocated at their size. Growing them was 18% of all bytes allocated.
- A channel's message no longer wakes the runtime's monitor thread, which took 0.2% of a core, apart from that thread's own time. A timer wakes it at least once a turn, so a long step is still preempted.

## Roofline

By calculation these save about one point, so **the target is still missed.** Reports from all to all cost about 4 points in TLS, system calls and wakes, whatever they hold.
Only fewer reports would lower that, and they would lengthen the time that a bad provider stays listed.
