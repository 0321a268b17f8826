# Steady jobs on a slow sole holder swamp its line with re-runs

**Open. Found by** an independent check of a recorded load, by a model.

**How it showed.** The only holder of 3 MiB items served 100 KB a second, and took a job a second. Epochs were 90 s. As a cheat it was neither held nor barred in 19 verdicts. As an honest provider, in one run of two, it was held and never freed.

**Cause.** Its samples need more than its line has, so every re-run runs out of time, after 93 s. A claim of an unserved input needs two such tries from each voter within four epochs. A hold that does stand is freed only by a re-run that the samples leave room for.

**Considered, and not built.**

| idea | why not |
|---|---|
| count slow tries for each provider, and not each job | Auditors see the same of both providers. It holds the cheat, and makes the honest one's loss the rule. |
| skip or put off a provider's samples after a slow input | A cheat could stall one fetch an epoch, and have most of its jobs go unsampled. |

What would tell them apart is a daemon that refuses jobs whose re-runs its line cannot feed. The first idea would then be safe.

**Test.** `TestKnownBugSteadyJobsOnANarrowLineForfeitAnHonestProvidersPay`. A like test of the cheat, with seven auditors and [the time shared](bug-samples-starve-claims.md), did not show its half. That was not tried again on real processes.
