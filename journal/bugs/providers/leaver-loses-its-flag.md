# A leaver's unproven row loses its flag, and then its held pay

**Open.** The fix would change rules 6, which are frozen.

**Found by** a model that read `retireLeavers`. It clears `Unverified` on every row that does not pass.

**How it showed.** For a failed leaver that goes unheard it does no harm: no pay is held, and ledgers never take a retired row as verified.
For an unproven one it does. In a test with four auditors, a provider has its pay held in an unheard epoch, and then only one auditor can ask it.
It leaves, goes unheard once more, and passes its last epoch with one failed read at each auditor. It gets 0 of the 400 that were held.
It gets all 400 if no read fails, if it was never unproven, or if it leaves later.

**Cause.** The next verdict goes by that flag to know that pay may be held. Without it, the pass is written as a retired row that all accuse, which ledgers take for a failure.

**Tried.** With the flag kept, the provider gets 400, and the other tests of leavers still pass. But that changes the roots of verdicts under rules 6, so it was undone. It belongs in the next rules.

**Tests.** `TestKnownBugAnUnprovenLeaverLosesHeldPayByAPassThatAllAccuse`, and `TestAFailedLeaverThatGoesUnheardHasNoPayHeldAndGetsNone` for the harmless case.

**Later.** [Rules 7](../../decisions/pay-for-what-was-seen.md) hold no pay for storage, so a leaver has none to lose: `TestALeaverThatAllAccuseInItsLastEpochKeepsWhatItEarned`.
