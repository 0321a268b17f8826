# Uploads failed if `v1/items` or `v1/trees` was another file system

- **Found by** a reading of the code, by a model.
- **Cause:** an upload is renamed out of `v1/scratch`, and a rename cannot cross file systems.
- **Fix:** the file is then copied to a draft in `v1/items` or `v1/trees`, synced, and renamed from there. A later upload removes drafts that a crash left.
- **Cost:** such an upload is written twice. Room is checked, and `--min-free` kept, only where `v1/scratch` is.
- **Test:** `TestUploadsReachAnotherFileSystemThanTheScratchFolders`.
- **Still open,** from a test of the fix by a model: `prune` renames copies out of `v1/items`, so in such a store it always fails, and frees nothing. No fix was tried. `TestKnownBugPruneSetsCopiesAsideOnAnotherFileSystem` shows the cause.
