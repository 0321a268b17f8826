# A folder that the second version had imported kept its old files once it became a link

**Found by** an independent test of the fixes to the archive's commands, by a model.

**How it showed.** `files` listed them as current, and `restore` of that path gave them, or an empty folder. `restore` of its parent was right.

**Cause.** Version 2 does not record whether an import went through a link, so its lines clash with no link. An import that found such a line unchanged left it so.

**Fix.** An import gives a revision to every such line that it finds.

**Cost.** The first import after the upgrade rewrites those lines, and the stored names with them.

**Tests.** `TestAnImportAfterTheUpgradeRecordsThatAFolderWasNoLink`.

**With no import between** the upgrade and the change, see [bug-version-2-drops-and-links](version-2-drops-and-links.md).
