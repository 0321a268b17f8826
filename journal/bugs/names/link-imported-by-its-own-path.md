# A link and what was imported through it displaced each other, and `publish` exposed the target

**Found by** independent tests of the gateway and of backup and restore, by models.

**How it showed.** After `import top` and `import top/link`, `restore top` gave a file in place of the link, or no link. `publish top` let strangers read the private file behind it by name.

**Cause.** A path had one current version, and an import follows its root. So the file took the link's place, and a link to a folder counted as not found.

**Fix.** A link and the file that it led to are both current. An import never marks the link that it began at. `publish` leaves out all that was imported through a link inside the folder, even if the link itself was never recorded.
The records of the last release say which files came through a link, so `publish` is right for those at once. A link that was displaced comes back with the next import of its folder.

**Not taken.** A key of its own for the file. `place`, `get` and `drop` all go by the path, and each would have had to translate it.

**Cost.** A folder that was imported only through a link is no longer published with its parent. Publish the link's own path.

**Tests.** `TestALinkAndWhatWasImportedThroughItDoNotDisplaceEachOther`, `TestNothingBehindALinkIsPublishedWithItsFolder`, `TestDroppingALinksPathGivesUpWhatItLedTo`.
