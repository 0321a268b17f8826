# The rules in force could still be lowered

**Found by** an independent test of rules 4 and of their automatic raise, by a model.

**How it showed.** Before a verdict had adopted a raise, `params rules=3` with `--from-epoch` or `--no-submit` was accepted. The mesh ran rules 4, and then rules 3. `found --anew` lowered them too.

**Cause.** Any lowering before adoption was taken for a call-off, whenever it would arrive. Founding had no check.

**Fix.** A call-off must be sent at once, for at once. Founding anew refuses rules below those of the old genesis, or that any auditor reports as adopted.

**Cost.** **Not fixed:** a call-off that arrives after the seals that adopt the raise still lowers the rules.

**Tests.** `TestOnlyAnImmediateChangeCallsOffARaise`, `TestFoundingAnewKeepsTheAdoptedRules`.
