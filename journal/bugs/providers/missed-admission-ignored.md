# After one admission missed a verdict, owning up no longer saved a provider

**Found by** an independent test of suspected faults, by a model. A faulty auditor carried an admission of one copy in a void batch. Epochs later the provider owned up to other losses, and was failed.

**Cause.** For 24 epochs auditors ignored all of that provider's admissions until a verdict had them. The fault was the carrier's.

**Fix.** Only [the copies that the verdict lacked](void-admission-hides-loss.md) go on being drawn.

**Cost.** None.

**Test.** `TestAnAdmissionThatTheVerdictLacksIsNotAnticipatedAgain`. It used to assert the bug, that another copy's admission is ignored. It now holds the same copy against three liars in turn, and the other copy the other way.
