# A fetcher that won a narrow line gave it up after one turn

**How it showed.** `TestSteadyJobsOnANarrowLineCostAnHonestProviderNoPay` failed once: an honest provider's pay waited for over 24 epochs. The test is in virtual time, but its runs differ by chance.
We first suspected [the later draw](bug-liar-leaves-out-drawn-jobs.md), but the wait was as long before it.

**Cause.** On a line that feeds one reader at a time, other fetches starve the fetchers of a held input, and those rest for up to 16 turns.
One that then got bytes rested again at once, since the input had taken over an epoch. So several auditors each fetched a part. In one trace a single hold took 13 epochs.

**Fix.** A fetcher that was starved and now gets bytes goes on for up to 16 turns.

| simulated | runs | longest wait in a run, in epochs: median | worst |
|---|---|---|---|
| before the later draw | 29 | 13 | 25 |
| with it | 24 | 13.5 | 21, and 22 in 12 more runs |
| starved fetchers of claims rest too; not taken | 28 | 14 | 21 |
| the fix | 42 | 12 | 21 |
| both | 37 | 12 | 20 |

**What is left.** The gain is small, and the test can still fail by chance. One verdict in four opens the line to other jobs, at random, and a run of those stalls every hold.
