# `recover` took over another archive's folder of the same name

**Found by** an independent test of the fixes to the archive's commands, by a model.

**How it showed.** Run with the genesis of a trial archive, in the real one's folder, it replaced the genesis. The second version refused.

**Cause.** The fix that lets a backup follow a founding anew went by the name and the first epoch alone.

**Fix.** The new genesis must also have the archive key that the folder was founded under, or has now.

**Cost.** A backup from before both a change of key and a founding anew is refused. Recover into an empty folder.

**Tests.** `TestRecoverLeavesAnotherArchiveOfTheSameNameAlone`.
