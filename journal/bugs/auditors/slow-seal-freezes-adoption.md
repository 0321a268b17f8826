# A slow seal froze adoption, and got an undone change adopted

**Found by** an independent test of agreement and recovery, by a model.

**How it showed.** One of four auditors named no change, and another's clock was 1 s slow. Verdicts went on, and nine in a row adopted nothing. When the first named a change that the next one undid, the others amended their seals down to it, and the mesh stayed there.

**Cause.** Offers waited only 0.4 s for the seal that would complete the quorum, which is less than the 2 s by which clocks may differ.

**Fix.** They wait up to a quarter of an epoch, and at most 10 s. They do so only while connected seats that have yet to seal could complete a quorum for a later change, which takes an honest seal that names one. Amendments come after that wait.

**Not taken.** Doubling the wait after each verdict that adopts nothing would let the first adopt the undone change.

**Cost.** An auditor that is connected and does not seal delays the verdict by that wait, in each epoch in which a change lacks only such seals. No format changes. Earlier releases keep their short wait, and more than `f` of them can start the vote without the slow seal.

**What remains.** An auditor whose seals come later than that counts as down for adoption, since a verdict cannot wait for good. `TestKnownBugASealThatIsAlwaysTooLateFreezesAdoption` shows it.

**Tests.** `TestASlowSealCountsTowardsAdoption` and `TestASealIsAwaitedOnlyIfItCouldAdoptAChange`.
