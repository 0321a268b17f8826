# A change was set aside, and the next command exited with 0

**Problem.** It was a documented limit that the service sets an unsent change aside when another folder has signed, and that only `submit` says so. `place` then exited with 0, as if a `drop --no-submit` had been sent.
The test for that found a second fault. The drop could not be repeated: its name was gone, while its item stayed listed and public.

**Cause.** Only `submit` read the note, which was written after the change was set aside. And the rival's head stood in for the listed one that it was meant to replace, so the next snapshot was made from it alone.

**Fix.** The note is written first. The next command that sends changes fails on it, and `recover` prints it. A folder whose only head is unlisted fetches the listed one, so the name is back and the drop can be repeated.

| option | why not |
|---|---|
| Sign the rival changes again on the new chain | They were decided on another catalog. A release may now take the last copy, and a dropped item may have gained a name. |
| Repeat a drop by its path | The other folder may have imported that path since, and found it unchanged, which leaves no trace. The drop would then lose a confirmed file. |

**What remains.** The command must be repeated. If the listed head cannot be fetched before the next edit, the drop must be repeated by ID, which `files --at` gives.

**Tests.** `TestTheNextCommandFailsAfterAChangeWasSetAside`. `TestKnownBugAnUnsentChangeMustBeRepeatedIfAnotherFolderSendsFirst` shows the rest.
