# A second leave told a volunteer to delete its only copies

**Found by** an independent test of the volunteers' commands, by a model. A retired volunteer ran `leave --cancel`, got copies, and ran `leave --wait` before a verdict showed its return. It was told at once to delete its store. With one copy of each, 10 of 30 files were then lost.

**Cause.** The advice came from a verdict about the first leave. Only a join made the provider pass over such verdicts, and cancelling after a retirement was new. `status`, the daemon and its page each had a condition of their own.

**Fix.** All three use `hasLeftForGood`. It also closes the other routes that a reading of the code showed.

| the advice needs | or else |
|---|---|
| a verdict at or after the change that answered the leave | A return is missed, as when its answer was lost, or the folder is a backup. |
| no unanswered join, leave or cancellation | The provider may be listed again, or is already. |
| a record in that verdict's catalog that it has not vanished | Its daemon is listed again as soon as it starts. |
| a record there that its leave is complete | Its store may have the copies of another provider at its address. |

Answers after the leave do not move that change. A daemon repeats a refused address every hour, so the verdicts might never catch up.

**Cost.** `leave --wait` on a provider that is retired already takes one or two epochs. One that vanished must run `leave` to get the advice.

A return that the folder knows nothing of [was fixed later](relisted-provider-told-to-delete.md).

**Tests.** `TestOnlyAProviderThatCannotReturnIsToldToDeleteItsStore` and `TestALeaveCountsOnlyFromTheChangeThatGrantedIt`.
