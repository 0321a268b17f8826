# `restore` gave a truncated file if an unfinished read of it had been imported

- **Found by** an independent test of the archive's commands, by a model.
- **Showed:** the manifest had both `film.mkv` and the hidden part of an interrupted `get -o`. 12 of 30 restores gave the film 1 MiB of its 96, with exit 0.
- **Cause:** restoring the imported part replaced the restore's own part of the same name, which was then renamed by name.
- **Fix:** a part gets its name only if it is still the file that was written. `restore` does files with such names after all others. A part with other hard links is never written to.
- **Cost:** none.
- **Test:** `TestAPartThatIsReplacedMeanwhileGetsNoName`, `TestRestoreGivesBothAFileAndAnImportedPartOfIt`.
- **Options that lost:** having `import` skip such names would not help manifests that have them, and would leave out a user's file.
