# Revoking one depositor lost another's deposit

**Found** by an independent test of the fixes to `place`, by a model. Two depositors imported the same bytes, and the first placed them. The second's `place` signed nothing, and exited with 0. The first was revoked before the next verdict, and the second's file then had no holder. df57152e listed the copies again.

**Cause.** `place` took a change that all auditors keep for final. But auditors set aside a revoked key's changes unless another key's follows them, and a folder lists only its own copies again.

**Fix.** `place` waits for the verdict if another working key has edited items since the last change of its own key or the root's. If that edit is set aside, it places the files itself.
An empty change on top would save the wait. It was not built: it would shield a thief's changes, and folders with nothing to do would keep signing.

**Cost.** A `place` that has nothing to sign waits for up to an epoch after another key's import or copies, even unrelated ones. `--no-wait` avoids that.

**Test.** `TestADepositThatRestsOnAnotherKeysChangeIsNotFinalBeforeAVerdict`, which fails without the fix.
