# The rules in force could still be lowered

**Found by** an independent test of rules 4 and of their automatic raise, by a model.

**How it showed.** Before a verdict had adopted a raise, `params rules=3` with `--from-epoch` or `--no-submit` was accepted. The mesh ran rules 4, and then rules 3. `found --anew` lowered them too.

**Cause.** Any lowering before adoption was taken for a call-off, whenever it would arrive. Founding had no check.

**Fix.** A call-off must be sent at once, for at once. Founding anew refuses rules below those of the old genesis, or that any auditor reports as adopted.

That left a call-off that is held up until a verdict has adopted the raise, which the archive cannot foresee. So auditors that have adopted rules 4 or later now name no change with lower ones. The archive's next change signs the adopted rules again.

An independent test of the fix, by a model, found that `found --anew` still lowered the rules after such a call-off: it asked the auditors only about rules below the folder's, which the call-off had lowered. It now asks about any but the newest.

**Cost.** After such a call-off, changes wait for the archive's next change that reaches the auditors, or for `repair --follow`, and each auditor's status says so. Under rules below 4, each command asks for the statuses once more.

**Tests.** `TestOnlyAnImmediateChangeCallsOffARaise`, `TestFoundingAnewKeepsTheAdoptedRules`, `TestACallOffThatComesAfterTheRaiseIsAdoptedLowersNoRules`, `TestRulesThatWereCalledOffTooLateAreSignedAgain`, `TestFoundingAnewKeepsRulesThatWereCalledOffTooLate`.
