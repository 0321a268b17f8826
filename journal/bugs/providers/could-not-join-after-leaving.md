# A volunteer that had left could not join again in the same folder

**Found** by an independent test of daemons, by a model, before any release had it. `status` said that the store could be deleted. A later `join` there exited with "mount its disk".

**Cause.** The [note that guards against a missing disk](started-without-its-disk.md) outlived the store.

**Fix.** Whatever says that the store may be deleted marks the note, so that `join` passes it: `status`, `leave --wait`, the page and the daemon. A running daemon clears the mark if a verdict has the provider in service.

**Failed attempt.** Removing the note also let `provider serve` start on the bare mount point, which the end-to-end test of a volunteer caught.

**Cost.** `status` finds the note only with the daemon's state folder. Otherwise `join` still names the file to delete.

**Test.** `TestAProviderThatMayDeleteItsStoreCanJoinThereAgain`.
