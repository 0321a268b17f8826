# `hash --copy` left a damaged copy of the right size

**Found by** a reading of the code, and shown by an independent test of the connectors, by a model.

**How it showed.** A copy in a public bucket was damaged in the middle. Two more runs exited with 0 and left it, though the original was intact.

**Cause.** A copy counted as made if a listing showed its size.

**Fix.** Each version of a copy is hashed once, and its ETag kept in the progress file. One that is wrong or unreadable is copied again.

**Cost.** The run after a copy was made reads it back. Damage that leaves the ETag alone is found only by a run with a new inventory's name.

**Tests.** `TestCopyingMendsADamagedCopyOfTheRightSize`.
