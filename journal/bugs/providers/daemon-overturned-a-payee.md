# A daemon overturned the operator's edit of its payee

**Found** by an independent test of daemons, by a model, before any release had it. A volunteer's payee was granted, and the operator set another. When the volunteer then changed its capacity, the daemon asked for the old payee again, and got it.

**Cause.** The [repeat of lost grants](granted-requests-vanished.md) took any other payee in a verdict for a loss, once a later request hid the numbers. It also repeated every grant that followed a lost one.

**Fix.** The daemon notes when a verdict has had a grant, and compares its terms no more. A payee that has changed since the verdict before is no loss either. Only a repeated join takes adopted grants along.

**Open.** If the operator sets the earlier payee again before any verdict has the grant, and another request is granted in that time, the verdict looks just as after a loss. The daemon asks once more. An answer would have to name its change's hash to tell the two apart.

**Test.** `TestAPayeeThatTheArchiveHasOverruledIsNotAskedForAgain`, and `TestKnownBugAPayeeThatIsPutBackAtOnceLooksLost` for what is open.
