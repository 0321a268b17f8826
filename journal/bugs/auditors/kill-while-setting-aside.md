# A kill while a rival change was set aside locked the catalog for good

**Found by** an independent test of the core, by a model, which killed 31 auditors together at a cutoff.

**How it showed.** The auditor could import no change again, and restarts did not help. With two of four hit, verdicts stopped.

**Cause.** The kill left change 7 without its index. After the restart only the rival 6 was set aside. The store takes a later change file as proof that the one before it was committed, so it looked for a change 6 whenever it was locked.
An interrupted import leaves the same file.

**Fix.** An uncommitted change is set aside before the rival that it follows. A change that is not there is not taken for committed, which frees folders that are stuck already. **Cost:** none.

**Test.** `TestAChangeThatWasNeverCommittedGoesWithTheRivalBeforeIt`.
