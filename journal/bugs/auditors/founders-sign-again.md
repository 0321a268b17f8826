# Founders whose latest verdict is damaged sign the history again

**Found by** an independent test of the fixes to recovery, by a model. The second version has it too.

**How it showed.** A mesh had grown from 4 auditors to 13. The founders restarted, each with one flipped bit in its latest table. They gave epochs 1 to 7 second roots, a new client accepted those, and the four stayed stuck.

**Cause.** An auditor that cannot load its latest verdict falls back to the genesis. A quorum of the founding roster then counts as recovery, and the epochs below its log's floor are only taken as forgotten.

With the table missing instead, it fell back one verdict, and a quorum closed that epoch again.

**Fix.**

- The machine takes no seat in an epoch below its floor, which is now the log's or the newest certified head's. Until it has a verdict that reaches the floor, it does not recover, ask or answer. Its answer would deny what was signed since.
- The daemon resumes from the newest verdict that it can read. Beside catching up, it computes the next one again from the input set, and publishes it under its old certificate if the root matches. Without that, damage at every auditor would stop the mesh for good.
- The file of the latest head is kept as a spare when its epoch's own is damaged. Opening the folder used to overwrite it.
- The published folder refuses another root for an epoch with a certified head.

**Cost.** An auditor that waits for a verdict is no part of any quorum. If both the table and the input set of the latest epoch are gone everywhere, or every copy of its head, the mesh waits until one is put back. It used to go on, with a second root.

Founders with empty folders have no such proof: see [their own entry](empty-founders.md).

**Tests.** `TestAQuorumWithoutItsLatestVerdictsClosesNoEpochAgain`, `TestAMeshWhoseLatestVerdictIsDamagedEverywhereCarriesOn`, `TestAMeshThatCanReadNoVerdictWaitsUntilOneAuditorCan`, `TestNoOtherRootIsStoredOverACertifiedHead` and `TestAnEpochStaysFinalWhileAnyCopyOfItsHeadIsLeft`.
