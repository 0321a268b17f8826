# `place` beside `move` left items a copy short, and exited with 0

**Found by** an independent test of commands that run side by side, by a model.

**How it showed.** Of 402 items that were to get three copies, 24 to 32 had two. `repair list` was empty.

**Cause.** Both commands chose the same emptiest provider. The second to sign skipped the copy, which it had already counted as made.

**Fix.** The [check after each pass](retire-during-place.md) finds the item short, and another provider gets it.

**Cost.** The upload that collided is wasted, as before.

**Tests.** `TestPlaceBesideAMoveToTheSameProviderStillAddsACopy`.

**Failed attempt.** With only that, the second pass put the copies back on the provider that `move` had just emptied. A provider that has had copies released since the command began is now its last choice.
