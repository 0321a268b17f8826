# After a rotation and a new founding, a store seemed shared

- **Found by** an independent test on real processes, by a model.
- **Showed:** a retired leaver was told to keep its store. The same check stops pruning.
- **Cause:** a folder records the key that its archive was founded with. A mesh that is founded anew shows only the present key, so the earlier one looked like another archive's.
- **Fix:** a daemon that sees a rotation in a verdict notes it in `v1/state/rotations`. Both checks count the earlier keys as the archive's own.
- **Cost:** one empty file for each rotation.
- **Left:** a daemon that saw no verdict between the two, or was then of an earlier release, cannot tell. It keeps its copies, and names the files to remove.
- **Test:** `TestAnArchivesKeysFromBeforeItFoundedAnewAreNoOtherUsers`.
