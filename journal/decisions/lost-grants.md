# How a daemon knows that a grant stands

**The problem.** The catalog has only the number of a provider's last request. So a later grant hides the loss of an earlier one.
Comparing the verdict's terms with the grant went wrong both ways. A verdict has no capacity to compare, so that loss was missed. And a payee that the operator put back looked lost, so the daemon overruled the operator.

**The decision.** A grant names the root of its change. If a later request hides its number, the daemon follows the headers back from the verdict's change, and repeats the request only if that root is not there.

| option | result, by reasoning |
|---|---|
| Compare more terms | An operator's edit and a loss leave the same terms. |
| Keep a number for each topic in the member's record | An earlier release would refuse the longer record. |
| Ask a server for the change by its root | An auditor that was cut off can still have a change that was set aside, and a liar can deny a true one. |
| A new field in the answer | Daemons and receptions of `df57152e` refuse unknown fields, so none could join. |
| The root in the grant's `reason`, which was empty | Chosen. It is signed, and an earlier daemon only prints it. |

**Cost.** One small download for each change between the grant and the verdict, once, and only if two requests were granted before a verdict had the first. It was not timed.
A service of an earlier release gives no root, and its grants are checked by their numbers alone.

**Tests.** `TestOnlyTheChainSaysWhetherAGrantBeforeALaterOneStands`, `TestOnlyAGrantCarriesTheRootOfItsChange` and `TestAVerdictHasOnlyTheChangesOfItsOwnChain`.
