# What the manifests of earlier releases leave undecidable

In each row two histories leave the same manifests, catalog and disk, and the right answers differ. The released programs cannot be made to have written more.

| the name must go | the name must stay | test |
|---|---|---|
| It was imported, a backup was taken, and it was dropped. Its item has another name, or it has no item, so no change shows that. | It was imported and never stored. The backup is all that is left of that folder. | `TestKnownBugABackupBringsBackANameThatAnEarlierReleaseDropped` |
| `cur` was a folder, was imported by its own path, and is now a link that leads nowhere. | `cur` was always a link, and was imported through it. Its disk is not mounted now. | `TestKnownBugAFolderThatVersion2ImportedByItselfKeepsItsOldFilesOnceItIsALink` |
| `a` was imported and never stored, and damage made its line say `s`. The file is gone. | `s` was imported and never stored. The file is gone. | `TestKnownBugADamagedLineThatOnlyAnOldManifestHasBecomesAName` |

The program keeps the name each time, since a user can drop a name and cannot get one back.

The histories differ, and are told apart, if other lines of the same import bear witness: see [drops and links](../bugs/names/version-2-drops-and-links.md) and [damaged lines](../bugs/names/damaged-line-of-an-old-manifest.md).

The argument does not cover two cases. A backup whose own notes say that it was stored whole could show a drop. And a damaged line of version 2 that has a copy in the mesh goes unseen if that copy is not merged again. Neither was tried.

**Attempt at the third row.** A build mended a damaged manifest by also leaving out each line whose path is not on the disk. The false name went from that row's test.
So did the sound name of a file that was imported, never stored and is not on the disk, in three cases of `TestRecoverMendsADamagedManifest`. `TestMendingAManifestWithoutChecksumsKeepsEveryLineThatDecodes` lost all four of its names.
That trades a false name for lost ones, so it was not kept. Looking for the line's file elsewhere on the disk was not tried; the next import of that folder finds it, and marks the false path as deleted.
