# A split failed sound providers that more than `f` auditors still had

**Found by** a review of the known issues, by a model.

**How it showed.** With 181 to 200 of 300 auditors on one side, the providers on the other failed undisputed. The documented proof covered only 201 or more.

**Cause.** Three-fifths keep their link. The others' reads do not count, and scoring took no notice of how many they were.

**Fix,** in rules 6. If more than `f` auditors signed a break for a slot in which the rest kept their link, and do not accuse a silent provider, its failure is disputed.
An auditor that is down signs nothing, so `f` liars and a crash cannot bring this about. Raising the link to a quorum would also do, but [lets those choose which reads count](../../decisions/link.md).

**Cost.** A provider that is dead during such a split is only disputed, [as in an even one](../../limits/splits-and-the-dead.md). `f` liars and one honest auditor with no link look the same, for as long as that lasts.

**Tests.** `TestPromise6ASplitProvesNoFailureOnASideWithMoreThanFAuditors`, `FuzzStandingMatchesBruteForce`.
