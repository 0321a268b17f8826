# Restarted auditors failed a provider on copies that were lost and released

**Found by** an independent check of a record of requests under faults, by a model.

**How it showed.** A provider owned up to all its copies, `repair` released them, and `place` gave it new ones. The auditors restarted one at a time, and it failed on the old ones.

**Cause.** A release takes a loss out of the verdict while the plan still has the copy. Only memory kept it.

**Fix.** An auditor that has not followed the last three verdicts, after a start or a gap, reads their losses from its disk.

**Cost.** Up to three verdicts are read before its first slot. One that has none of them yet, as after an empty disk, still asks for such copies.

**Test.** `TestARestartedAuditorDrawsNoCopyThatWasLostAndReleased`.
