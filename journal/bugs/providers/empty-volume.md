# An empty volume was taken for the deletion of all its files

**Problem.** In an independent test by a model, a folder was a bind mount, as a container's volume is, and the disk behind it was not mounted. `import` marked every file as deleted and exited with 0. `restore` then gave an empty folder, also with 0.

**Cause.** A path counted as deleted while its mount point was listed. A bind mount is listed whatever is behind it.

**Fix.** A mount that is wholly empty counts as not mounted, so `import` asks. Emptying a whole disk on purpose now needs `--assume-deleted` once.
Recording the mount's source was not built: device names change between boots.

**What remains.** A volume that has a stray file in place of its disk still counts as deletions. `restore --deleted` gets the files.

**Test.** `TestAnEmptyVolumeIsNotTakenForDeletions`.
