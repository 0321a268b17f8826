# The first import after an upgrade took another share for the imported one

**Found by** an independent test of recent fixes, by a model. One path in common was enough. The other files were marked as deleted, and the right share was then refused.

**Cause.** The last release recorded no stamp of a disk, and then any file at an old path vouched for it.

**Fix.** One file must have its old size and time, or all must be there, as for other shares.

**Cost.** That first import needs `--assume-deleted` if no file of the folder is unchanged and some are gone.

**Test.** `TestAPathInCommonDoesNotVouchForAShareThatTheLastReleaseImported`.
