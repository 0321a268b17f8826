# A clock that stepped back, or a daemon listed anew as stock, stopped auditing in silence

**Found by** an independent test of suspected faults, by a model. Auditors died, or went on signing verdicts while they audited nothing and listed no problem.

**Cause.** After a step back across an epoch's start, `Desk.Open` went back to the older plan before it saw that the slot was signed. A waiting follow-up then named a provider which that plan lacked.
Separately, listing a daemon as stock cleared its datagram peer while a read still used it. Either panic then hung in `Runner.Run`, which waited for a goroutine that nothing stopped.

**Fix.** A signed slot is refused before anything changes, and [every read is checked against its catalog version](behind-then-panics.md). A read uses its own peer, and greetings their own plan.
`Run` stops its goroutines before it waits, lists the panic as a problem and begins again.

**Cost.** None.

**Tests.** `TestAClockThatStepsBackReadsNoProviderThatItsEpochLacks` and `TestAuditingBeginsAgainAfterAPanic`. The second panic went with [the datagram path](../auditing/reaching-providers.md).
