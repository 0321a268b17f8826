# Providers that returned from a break later than others failed, undisputed

**Found by** the project's own list of limits, and reproduced by a model.

**How it showed.** Three of six sound providers failed after a break of the whole network.

**Cause.** Once a quorum had reached any provider, only silence from those reached could cut an auditor off.

**Fix.** Under rules 4 an auditor is no accuser of a provider whose failures were mostly silence while it was away. That spares only one that the last verdict did not fail, or that a thin one disputed. [Repeated breaks can still block repair](dead-spared.md).

**Cost.** A provider that dies during a break is repaired an epoch later, and keeps that epoch's held pay if it is back by the next verified verdict.

**Tests.** `TestPromise6ALateReturnIsDisputedForOneEpoch`, `FuzzStandingMatchesBruteForce`.
