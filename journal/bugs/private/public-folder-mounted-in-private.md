# A public folder that is mounted inside a private one is left out

**Found** by an independent test of the fixes to takedowns and private folders, by a model. df57152e imported it. The message said, wrongly, that it had been imported with `--private`.

**Cause.** The guard follows a bind mount both ways, since the mount's source may be where the private data lies.

**Fix.** Only the message, which now names the mount and the ways out. Sparing a folder that the names have in the clear would publish the new files of one that was imported by a slip and then mounted there. So this stays open.

**Tests.** `TestAPartOfAPrivateFolderIsKnownAtEveryMount` and `TestKnownBugAPublicFolderMountedInAPrivateOneIsLeftOut`.
