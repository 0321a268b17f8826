# A theft from before a founding could not be undone

**Found** by an independent test of leads, by a model. A thief dropped a file, and the mesh was founded anew before anyone saw that. `undo` refused, while three daemons still had the file.

**Cause.** It took no change from before the genesis, although founding anew keeps the chain, and an undo only adds to it.

**Fix.** The check is gone.

**Cost.** `rewards` corrects only the new mesh's epochs, since the old mesh has no verdict that adopts the undo.

**Test.** `TestATheftFromBeforeAFoundingCanBeUndone`, which fails on df57152e.
