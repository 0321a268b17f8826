# A fetcher that won a narrow line gave it up after one turn

**How it showed.** `TestSteadyJobsOnANarrowLineCostAnHonestProviderNoPay` failed once: an honest provider's pay waited for over 24 epochs. The test is in virtual time, but its runs differ by chance.
We first suspected [the later draw](../jobs/liar-leaves-out-drawn-jobs.md), but the wait was as long before it.

**Cause.** On a line that feeds one reader at a time, other fetches starve the fetchers of a held input, and those rest for up to 16 turns.
One that then got bytes rested again at once, since the input had taken over an epoch. So several auditors each fetched a part. In one trace a single hold took 13 epochs.

**First fix.** A fetcher that was starved and now gets bytes goes on for up to 16 turns.

| simulated | runs | longest wait in a run, in epochs: median | worst |
|---|---|---|---|
| before the later draw | 29 | 13 | 25 |
| with it | 24 | 13.5 | 21, and 22 in 12 more runs |
| starved fetchers of claims rest too; not taken | 28 | 14 | 21 |
| the first fix | 42 | 12 | 21 |
| both | 37 | 12 | 20 |

**The larger cause.** That gained little, and the test failed again with shorter epochs. One verdict in four opens the line to other jobs, at random.
All auditors then fetched jobs that were claimed unserved, which starved the held input. No such claim is even confirmed while pay is held.

**Second fix.** Such a job now waits until the held inputs have come. Samples and claims of a wrong result still move in those epochs.

| simulated | runs | median | worst |
|---|---|---|---|
| epochs of 80 s, first fix only; three runs failed | 22 | 15 | 25 |
| with the second fix | 67 | 14 | 21 |
| epochs of 90 s, with the second fix | 14 | 11 | 12 |

**What is left.** The test's runs still differ by chance, so a rarer failure is possible. Superseded in this by [seeded-steady-jobs.md](../../decisions/seeded-steady-jobs.md).
