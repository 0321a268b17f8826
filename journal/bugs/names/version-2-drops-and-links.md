# Manifests of version 2: a dropped name came back, and a folder outlived its link

Both were known issues, and were thought undecidable. Mostly they are not: each line has the time of the import that first found it.

**Drops.** A manifest that has one line of an import once had them all. So it has dropped or lost those that only a backup has. A loss leaves listed items with no name, and a drop does not.
If there is no such item, those lines become earlier versions. Removing them would lose a duplicate's name for good, if that was all that a cut manifest lacked.

**Links.** An import follows no link under its root. So a folder with the same time as the one above it was no link, and a link now displaces it.
It stays if the link leads to one of its files, since it may have been moved and then imported through the link.

**Cost.** Merging an old manifest reads it up to three more times. A folder that was moved behind a link is displaced if its disk is absent at the first import after the upgrade. `import` names it, and importing it again mends that.

**What remains** is in [limit-old-manifests](../../limits/old-manifests.md).

**Tests.** `TestABackupBringsBackNoNameThatTheSecondReleaseDropped`, `TestAFolderOfVersion2ThatBecomesALinkLosesItsOldFiles` and `TestWhatVersion2MayHaveImportedThroughALinkStaysCurrent`.
