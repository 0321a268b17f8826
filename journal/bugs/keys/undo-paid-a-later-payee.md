# After an undo, earlier epochs were paid to a later payee

**Found** by independent tests of the core and of the operator's tools, by models. The operator undid a depositor's key that had signed nothing. `rewards` then paid a provider's earlier epochs to the payee that it got later.

**Cause.** A client replaced every provider's payee in every epoch since change N by the one at the undo. The charter did not say which payees were the thief's.

**Fix.** The undo lists, for each provider, the changes in which its payee was a stolen key's, and whom to pay for those. That includes a thief who put the payee back. Clients correct only those.

**Not chosen.** A catalog record could be overwritten by the next thief, and the list of undos cannot grow without every auditor's upgrade.

**Cost.** The charter gains optional field 46, with a payee for each robbed provider. Beyond 10,000 of them, clients take the payee from the verdict that adopts the undo. Undos of earlier releases, and `rewards` of an earlier release, keep the old reading.

**Test.** `TestAnUndoMovesOnlyThePayOfAStolenPayee`, which fails with the client of df57152e, and `TestAnUndoListsTheChangesInWhichAPayeeWasTheThiefs`.
