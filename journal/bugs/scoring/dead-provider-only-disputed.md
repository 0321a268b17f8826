# A dead provider was only disputed after a split (open)

**Found** in 1 of 7 runs of `history/scenarios/flaky.yaml` before the sixth release. It was failed and unpaid, but disputed.

**Traced** with the real auditing code in virtual time, on that scenario's providers. Splits of the auditors alone never did it, in 40 seeds. Splits of the whole network did in 6 of 30, each time because the auditors had each other back up to a slot before they had the providers.
They then meet silence from over a tenth of the providers while they are away, so all of them count as cut off for the whole epoch. No accuser is left for anybody, a provider that the last verdict proved dead included.
The original run's record is gone, so that it had this cause is inferred.

**Proposed fix, not built.** A provider that the last verdict failed undisputed, and that has answered no more than `f` auditors since, keeps that standing as an unverified row. That is what a verdict with no reports does. It needs a field in the rules, and the same in the history checker.

**Test.** `TestKnownBugADeadProviderIsOnlyDisputedAfterASplit`.
