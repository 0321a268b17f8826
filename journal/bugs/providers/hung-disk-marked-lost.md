# A hung disk's copies were marked lost

**Found by** an independent test of the journal's admissions, by a model.

**How it showed.** One of a daemon's disks hung for four epochs. All ten of its intact copies were marked lost, and `repair` would have replaced them at once.
By the same path, a provider that drops requests had an intact copy marked lost [about once in 10,000 false claims](../../decisions/evidence-of-loss.md).

**Cause.** Silence beside a control that is served counted as a loss, since a cheat may stay silent on what it lacks. The verdict had one word for both.

**Fix.** Under rules 4 a confirmation says whether the voter met silence. The test, the votes and what makes a claim stand are unchanged, so silence gains a cheat nothing:
the copy is not paid for or read until it is restored. But it is lost only if more than `f` were refused, and otherwise *unavailable*. `repair` waits for its patience, as with a provider that fails.

Liars could vote "silent" on a deleted copy, to put off its repair. So auditors go on rechecking until more than `f` were refused, or more than `f` met silence.

**Cost.** A batch with a silent vote has version 3, which older readers cannot open. The verdict has a new section, and older readers take an unavailable copy for lost.
A copy that is truly gone, and on which its provider is silent, is replaced two epochs later. One that is unavailable and then refused [at first stayed unavailable](../archive/loss-in-move-stays-unavailable.md).

**Tests.** `TestAHungDisksCopiesAreUnavailableUnpaidAndNotLost`, `TestLiarsCannotMakeARefusedCopyMerelyUnavailable`, `TestAnUnavailableCopyIsLostOnceItsProviderOwnsUpAndCannotBeWithdrawn`,
`TestRechecksGoOnWhileOnlyLiarsMayHaveMetSilence`, `TestAnUnavailableCopyIsReplacedOnlyAfterThePatience`, and `unavailable.test.ts`.

**Behind a cache,** an independent test of the fixes, by a model, had 145 intact copies of a stock server marked while its origin was down. A witness is just what a cache holds, so the controls passed. At first those copies were lost.
They are now unavailable, which is true, but they come back only by votes.
- **A later find,** by the fix's tester: epochs that nobody audited counted towards an unavailable copy's patience, so `repair list` wanted intact copies replaced after an outage of the auditors. A verdict that did not verify the provider now starts no such repair (`TestAnUnavailableCopyIsNotReplacedByAVerdictThatDidNotVerifyItsProvider`).
