# Changes waited behind a roster, and the status called nobody

**Found** by an independent test of the operator's tools, by a model. A new auditor died before its change was adopted. Twelve verdicts later a withdrawn file was still served, and `archive status` exited with 0.

**Cause.** The status never compared the folder's changes with those that the verdict had adopted.

**Fix.** It has the need `unadopted` once a due change has waited four epochs, and so have the page and the webhook. `withdraw` itself [says so too](withdraw-succeeded-behind-a-roster.md).

**Test.** `TestAChangeThatVerdictsKeepLeavingOutNeedsAPerson`.
