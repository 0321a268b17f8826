# A dead provider was only disputed after a split

**Found** in 1 of 7 runs of `history/scenarios/flaky.yaml` before the sixth release. It was failed and unpaid, but disputed.

**Traced** with the real auditing code in virtual time, on that scenario's providers. Splits of the auditors alone never did it, in 40 seeds. Splits of the whole network did in 6 of 30, each time because the auditors had each other back up to a slot before they had the providers.
They then meet silence from over a tenth of the providers while they are away, so all of them count as cut off for the whole epoch. No accuser is left for anybody, a provider that the last verdict proved dead included.
The original run's record is gone, so that it had this cause is inferred.

**Fix.** From rules 8 on, cut-off auditors still count against a provider that the last verdict failed undisputed, and that at most `f` auditors asked without a failure.
They count only for a failure that no late return explains: one from before their break, or a second one. An honest auditor reports a second failure only after two slots in which some provider passed.
So a provider that returns with the others is still disputed, as all are while none returns. The history checker has the same rule.

**Failed attempt.** Counting only second failures passed the test, whose split begins with the epoch. On real processes the split began in the second slot, after the dead had failed once, and they were still disputed.

**Not chosen.** The last standing could be kept as an unverified row. But such a row does not count towards replacing copies either, which was the harm.

**Cost.** A provider that failed the last verdict is no longer disputed if it also failed before the split, or returns over two slots after the first of the others. That was so already if under a tenth of the others were late.
Meshes under rules 7 keep the fault.

**Test.** `TestAfterASplitOnlyAProviderThatIsStillDeadFailsUndisputed`.
