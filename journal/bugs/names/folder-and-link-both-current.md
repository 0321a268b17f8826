# Where a folder became a link, the manifest kept both as current

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** After `mv latest 2026; ln -s 2026 latest` and an import, `restore` gave the old folder and failed on the link.

**Cause.** `import` looked on the disk for folders that files had replaced, and overlooked links. Merges did not look at all.

**Fix.** Every rewriting of the manifest finds files and links that have entries under their names, and keeps the newer side current. What was imported through a link is marked, and stays current beside it. `restore` gives the link for a path above it, and the contents for the link's own path.

**Cost.** A second pass over the manifest, only when something clashes.

**Tests.** `TestAFolderAndALinkOfOneNameGiveTheNewestTree`, `TestEveryEditSurvivesAMergeWithAnOlderCopyWhateverTheClockSays`.

**Not taken.** Letting every link replace what is under it. Importing a linked disk and then the folder that holds the link would make all that disk's files earlier versions, which `place` does not upload.
