# One liar vouched for clocks that were a day ahead

**Found by** an independent test of lying auditors, by a model. Two honest auditors of four restarted a day ahead, and the liar vouched with their time. Hundreds of future epochs became final in 30 s.

**Cause.** An auditor waited for `f`+1 vouchers, and then believed the most advanced of their clocks.

**Fix.** It believes only the time that `f`+1 of them reach, and counts later vouchers while its clock is not borne out.

**Cost.** A liar that vouches with an early time makes the auditor wait for more than `f` seals before its own, until its verdict is recent.

**Test.** `TestOneLiarCannotVouchForClocksThatAreFarAhead`.
