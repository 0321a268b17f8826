# A daemon overturned the operator's edit of its payee

**Found** by an independent test of daemons, by a model, before any release had it. A volunteer's payee was granted, and the operator set another. When the volunteer then changed its capacity, the daemon asked for the old payee again, and got it.

**Cause.** The [repeat of lost grants](granted-requests-vanished.md) took any other payee in a verdict for a loss, once a later request hid the numbers. It also repeated every grant that followed a lost one.

**Fix.** The daemon compares no terms. A grant names its change's root, and the daemon [looks for that in the verdict's chain](../../decisions/lost-grants.md). Only a repeated join takes adopted grants along.

**A first fix** stopped comparing terms once a verdict had had the grant, or another payee than the verdict before. It still failed if the operator set the earlier payee again before any verdict.

**Tests.** `TestOnlyTheChainSaysWhetherAGrantBeforeALaterOneStands` and `TestAGrantThatAVerdictHasHadIsNotRepeatedWithAnEarlierOne`.
