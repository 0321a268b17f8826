# `restore` gave a folder that never existed, or nothing

**Problem.** An independent test, by a model, found three faults. A data set that was rewritten from 8 parts into 2 came back with all 10. Extended attributes were lost in silence.
On a share that refuses `chmod`, 0 of 20 files were written.

**Causes.** `import` recorded what it found, but not what it no longer found, and of the attributes only access control lists. `restore` took a refused property for a failed path, and the target's for a failed run.

## Deleted files

`import` marks a line whose path is gone. The line stays current, so `get`, `drop`, `place` and `repair` treat it as before, and only `restore` leaves it out.

| option | why not |
|---|---|
| Make it an earlier version | `get PATH` and `drop PATH` would stop working for users who delete files once they are placed. |
| Give the mark a new revision | An out-of-date folder would then outrank a later import or drop. The mark wins a tie instead. |
| Take every empty folder for an unmounted disk | Emptying a folder is ordinary, and an unmounted disk can leave a subfolder or no mount point at all. It is used only for lines that have no mount point. |
| Compare device numbers | They change between boots, and a bind mount has the same. |

So each line records its mount point, and a path counts as deleted only while that is mounted. Otherwise `import` asks, by exit code 1 and `--assume-deleted`.
Another disk at the same mount point does count as deletions. That loses nothing, and `restore` says what it left out.

## Attributes and permissions

The manifest keeps up to 256 KiB of attributes for each path, which fits its limit of 1 MiB a line. Attributes of the system can grant rights, so they are named and not restored.
`restore` sets each property that it can, reads the mode back because some disks ignore `chmod`, and lists refusals apart from failed paths.

**Tests.** `TestRestoreGivesTheFolderAsItWasLastImportedAndNoItemIsLost`, `TestAnUnmountedDiskIsNotTakenForDeletions`, `TestExtendedAttributesAreRestored`,
`TestRestoreNamesTheAttributesThatItCannotGiveAndStillWritesTheFile`. No test in the project mounts a share that refuses `chmod`.
