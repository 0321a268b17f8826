# `recover` lost an unsent change in silence if its file was missing

**Found by** an independent test of the archive's commands, by a model.

**Cause.** A missing file was taken for the end of the damaged catalog's changes.

**Fix.** If that catalog has a later change or version than the one recovered, `recover` says that changes could not be used, as it does for a damaged one. It costs nothing.

**Test.** `TestRecoverSaysSoIfAChangeThatWasNotSentIsGone`.
