# `prune` deleted the only copies of a second archive that shared the folder

- **Found by** an independent test of the provider's commands, by a model.
- **Showed:** a daemon run with `--archive-key` served the same folder under the same provider key. The first archive dropped files that the second had placed, and 10 of 10 were deleted.
- **Cause:** a daemon noted its key and its mesh in `v1/state/users`, but not an archive that it was given by key.
- **Fix:** it notes that too, and `prune` refuses the folder unless the mesh's own archive has had that key.
- **Cost:** a daemon must be started once with this release for the note to be there.
- **Test:** `TestPruneRefusesAFolderThatAnotherArchiveUploadsTo`.
