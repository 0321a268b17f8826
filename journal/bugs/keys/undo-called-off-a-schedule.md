# An undo called off scheduled parameters

**Found** by an independent test of the operator's tools, by a model. The root had scheduled parameters, and a stolen key imported a file. After the undo nothing was scheduled.

**Cause.** Any key that signs takes a schedule back, notes it as owed, and signs it again. The revocation voided that second change, and the undo deleted the note as the thief's.

**Fix.** The undo reads the schedule from the root's last change of the charter, and owes it again. So a thief can neither drop it nor move it.

**Test.** `TestParametersThatTheRootHasScheduledOutlastAnUndo`, which fails on df57152e.
