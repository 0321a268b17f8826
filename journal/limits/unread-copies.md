# A copy that nobody has read stays in doubt

**A copy that is put back at a stock server.** In one world it is whole. In another it came from a bad backup, and has a wrong byte in the middle. Samples meet the same in both, all but certainly.
A verdict that cleared the first would clear the second, which [was a bug](../bugs/archive/damaged-copy-restored.md). So somebody must read it whole, and a server without a key cannot say that it has.
Liars could say so falsely, so more than `f` auditors would have to read each byte. For 160 MB that is a million reads of 16 KiB, and the cap on load allows a provider with one run 6,000 an epoch on a roster of 300.
The archive's word is enough alone, so `repair` and the service read such a copy once and clear the loss. Until then it stays lost.

**The intact copies of a provider with a large loss.** Take an intact copy that no auditor has read since the loss, and a world in which it is gone too. The inputs are equal, so it has one status in both. If it passed, the archive would count on a copy that is gone.
To vouch for it takes reads by more than `f` auditors, at [the pace of votes](votes-under-the-cap.md), and each of those would be taken from marking the lost ones.

**Tests.** `TestKnownBugACopyThatIsPutBackStaysLost`, `TestKnownBugALargeLossMakesIntactCopiesSuspect`.
