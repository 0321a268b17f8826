# After an interrupted import, `restore` gave a folder that never existed

**Found by** an independent test of backup and restore, by a model.

**How it showed.** `restore` gave under 100 of a deleted folder's 8,000 files with exit 0, left out a renamed folder, or gave no version of files that had changed.

**Cause.** The draft of an interrupted import had the deletions and replacements of half a walk, and readers took it for the newest snapshot.
The fallback to an earlier version waited for one kind of error, which an unlisted item does not give.

**Fix.** When an import is interrupted, its edit is reduced to the versions that it read, marked `unfinished`. They are current beside the finished ones, so `place` and `drop` treat them as before and the next import resumes.
`restore` and `publish` leave them out of any folder that an import has finished. If none has, `restore` gives them and exits with 1, and `publish` refuses. The fallback goes by the item's holders.

The last release may have stored a deleted folder with two times. So all that was marked no earlier than a folder now counts as gone with it.
That alone would bring back older files after a clock is put back, so a folder's mark is made later than every mark inside it.

**A later find,** by an independent test of this fix, by a model: the next finished import listed files that only the interrupted one had read, though it found them gone. They were uploaded once they were moved back.
Such a version now becomes an earlier one, unless its item is listed already. `TestWhatOnlyAnInterruptedImportReadIsNotListedOnceItIsFoundGone` shows it.

**Not taken.** Keeping what was read as earlier versions. `place` does not upload those, and `drop PATH` does not take them.

**Cost.** An interrupted import writes its records twice before it exits. The last release cannot read a record with the new mark.
A draft that the last release left stays as it is until the next import.

**Tests.** Those in `import_interrupted_test.go`, and `TestRestoreGivesTheLastFinishedImportOrNamesWhatDiffers`, of whose 12 seeds all fail on the last release.
