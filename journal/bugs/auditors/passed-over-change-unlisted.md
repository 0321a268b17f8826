# `status` saw no problem while verdicts passed over a change

**Found by** an independent test of agreement and recovery, by a model, with [a slow seal](slow-seal-freezes-adoption.md).

**How it showed.** Nine verdicts in a row adopted nothing, and `status` exited with 0.

**Cause.** It listed only the changes that the auditor itself held back.

**Fix.** A change that this auditor's seals name, and that three verdicts have left out, is a problem. It costs nothing.
A change of roster that has waited for its auditors is listed so for one more verdict after they are ready.

**Test.** `TestAChangeThatVerdictsPassOverIsAProblem`.
