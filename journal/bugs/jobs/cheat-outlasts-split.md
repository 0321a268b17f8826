# A cheat that every auditor had caught went free after a long split

**Found by** an independent test with a record of requests, by a model. **Fixed** in rules 6.

**How it showed.** Four auditors were cut off from each other for ten epochs. Each claimed a wrong result, and the provider was never barred.

**Cause.** A job could be claimed for four epochs by the clock, whether or not anyone could hear the claim. The auditor then forgot its finding.

**Fix.** A job ages only by verdicts that are not thin. A verdict notes the last two such, if they are not the two before it.
An auditor keeps a wrong result while it can be claimed, and claims it again after each verdict unless a claim is open. A conviction stays listed for as long, so one result never bars twice.

Open claims still expire after four epochs. Keeping them would let a split's claims pile up in every verdict.

**Tests.** `TestACheatIsBarredAfterALongSplit` and `TestThinVerdictsNeitherAgeAJobNorLetItBarTwice`.
