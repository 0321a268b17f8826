# The history checker bounds late returns by what the proxy logged

**Problem.** Scoring only disputes a provider that was silent just after an auditor's break. The checker shared that rule, and read the same reports. So it could not see auditors that spare a provider which goes on dropping reads.

**Choice.** A late return looks like silence, and then answers to the end of the epoch. If the record has no fault but restarts and dropped reads, that silence lasts one slot at most.
From the proxy's log, `droppers-are-not-spared` works out the chance that no more than `f` auditors saw anything else. Below 1 in 10,000, the failure must not be disputed.

| option that lost | why |
|---|---|
| a second rule on the reports | It misses failures that auditors leave out. |
| a fixed share of dropped reads | A small mesh would break it by chance. |

**Evidence.** It held in 72 cases, in eight runs on real processes. With a planted bug, by which auditors report no second failure, it broke for a provider that dropped 60% after a split. No other rule broke in that run.

**Not shown.** The planted bug did not spare a provider after restarts alone, so only a unit test covers that part. Simulated runs have no proxy, and are not judged.
