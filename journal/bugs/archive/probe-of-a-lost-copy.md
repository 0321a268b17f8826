# One lost copy made a disputed provider look unreachable

**Found by** a study of the fixes, by a model, from the code, and then reproduced in a test.

**Cause.** Before it replaces a disputed provider's copies, the archive reads one for itself. It drew that from all the copies, even those known to be lost. The failed read then had every sound copy there replaced too.

**Fix.** It reads a copy that the verdict has nothing against, if there is one. That costs nothing.

**Test.** `TestALostCopyDoesNotMakeADisputedProviderUnreachable`.
