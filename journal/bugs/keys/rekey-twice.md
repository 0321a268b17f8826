# An auditor that lacked its new key counted as ready, and the next change stopped the mesh

**Found by** an independent test of the operator's procedures, by a model.

**How it showed.** The archive applied new keys for two of four auditors, an epoch apart, before either had restarted. Both changes were adopted, and verdicts stopped.

**Cause.** A seat that a change left alone was ready if it was connected. The first auditor was still connected for an epoch, by the key that was going away.

**Fix.** Every seat of the new roster is probed, altered or not, and must show the key in its record. A new peer address must show one of that process's keys
in a handshake, where any listener used to do.

**Cost.** While a change of roster or rules is pending, each auditor fetches every other's status once a slot, or every 10 s. An auditor whose URL cannot be reached is not ready.
A change that arrives just before cutoff can miss that verdict, by up to the 5 s that a probe may take.

**Tests.** `TestKeysThatNobodyRunsWithDoNotAddUpOverTwoChanges`, `TestAnAddressThatLeadsToAnotherAuditorIsNotReady` and `TestAHandoverWaitsUnlessAQuorumCanSignEachOfItsEpochs`.
