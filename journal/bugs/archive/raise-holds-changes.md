# The automatic raise held back every later change

**Found by** an independent test of rules 4 and of their automatic raise, by a model.

**How it showed.** A firewall kept auditors from each other's status, so they never adopted the raise, nor any later `place` or repair.

**Cause.** The archive asks only which rules each auditor knows. Auditors also check each other, and each later change carried the raised rules.

**Fix.** Until more than `f` auditors have adopted the raise, each command follows its changes with one on the old rules, and then the raise again. Auditors adopt the newest that they can. Simply withdrawing it was rejected: that lowers the rules if a verdict adopts the raise meanwhile.

At first that needed a quorum's status, so changes signed with `--no-submit` still waited. Now that auditors [never lower the rules](../auditors/rules-go-down.md), the pair is harmless and is signed without asking. `recover` finds a waiting raise in the chain.

**Cost.** Two more changes for each command, until a command or `submit` hears that the raise is adopted.

**Tests.** `TestARaiseThatWaitsHoldsNoLaterChangeBack`, `TestAChangeThatIsSignedWithoutAuditorsDoesNotWaitBehindARaise`, `TestARaiseThatWaitsIsFoundAgainInTheChain`.
