# A private folder went out in the clear in four ways

**Found** by independent tests of deposits and of jobs, by models. Each time a stranger could read the files.

| how | cause | fix |
|---|---|---|
| `import --private` failed for a mistyped key file or absent auditors, and the next import of the folder above took it. | The mark was written after those checks. | The command writes it first. That needs only the archive's folder and a lock of its own. |
| A folder inside a private one was bind-mounted elsewhere. | Only the top folder has a mark, and it is not above the mount point. | The guard follows the system's list of mounts both ways. A mark also has the folder's place in its file system, for a container. |
| An import in the clear was interrupted, and `import --private --as` signed its draft. The dry run listed nothing. | Every edit signs all drafts, and only the walk asked the guard. | A draft that no change has had is given up if it has a file of a private folder. A dry run lists the files of the other drafts. |
| `job run --file` took the folder's path. | Jobs never asked the guard. | They do, for the module, the script and each file, and refuse a folder above too. |

**Cost.** An interrupted import that is given up must hash its files again. With an archive's folder at hand, a job opens that first, and fails if it cannot.

**Tests.** `TestAPrivateImportMarksItsFolderHoweverEarlyItFails`, `TestAPartOfAPrivateFolderIsKnownAtEveryMount`, `TestAContainerKnowsAPartOfAPrivateFolderThatItCannotSee`, `TestNothingSignsAnInterruptedImportOfAFolderThatIsNowPrivate`, `TestADryRunListsTheFilesOfAnInterruptedImport` and `TestAJobSendsNoPrivateFileAndNoSecret`. The two of mounts use a made-up list of them.
