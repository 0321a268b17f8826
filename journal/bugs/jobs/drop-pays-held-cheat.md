# A held cheat was paid once the archive dropped the input that it withheld

**Found by** an independent test of the fixes to job pay, by a model. It was a regression of [ending holds at a drop](holds-harm-the-honest.md).

**How it showed.** A cheat signed four wrong results, removed the input's only copy, and was held with 16 jobs. The archive dropped the lost item and retired it. `rewards` paid it as much as an honest provider.

**Cause.** Every hold ended in pay when its input left the catalog, whoever had failed to serve it.

**Fix.** A hold records whether its provider was a holder of the input when it began. If so, a drop changes nothing: a re-run frees it, or it runs out. Auditors re-run by the catalog of the job's epoch, so an honest provider can still serve the dropped copy. That was seen on real processes.

**Rejected.** Asking at the drop whether the copy is listed as lost. A release takes that row away, and a cheat that passes its challenges and refuses downloads never has one.

**Cost.** One byte in a hold's row. A holder that prunes a dropped input while it is held forfeits the pay. A drop or release that is adopted before the hold stands still excuses a provider.

**Tests.** `TestOnlyARerunFreesAProviderThatWithheldItsOwnCopy`. The old test of a drop let the input's own holder go free, and is now `TestAHoldEndsInPayOnceTheArchiveDropsAnInputThatWasAnothersToHold` and `TestAJobWhoseInputIsAlreadyDroppedIsNotHeld`.

**Fixed later.** A test of the fix, by a model, showed that a plain `provider prune` deletes such an input with no warning. An honest provider that was down then forfeited all its job pay, also for later jobs.
`Verdict.Release` now leaves out the input of every hold. The first idea was to free no dropped item while the provider has held pay. That keeps too much, and also too little:
after a move, the last copy is at a provider whose own pay is not held. `TestNobodyMayDeleteTheInputOfAHeldJob` shows both providers.
