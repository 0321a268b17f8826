# `recover` lacked names imported since the last `place`, and had those dropped since

**Found by** the project's own notes.

**How it showed.** A second name was imported and another was dropped, both with exit 0. The folder was lost, and `recover` gave the names as before both.

**Cause.** Only `place` stored the names.

**Fix.** Once the mesh has a manifest, `import` and `drop` store the new one. They take `--allow` for it. If no provider can be reached the edit stands and they warn, since a key may be kept offline. Until the next `place`, those names are then in the folder alone.

**Cost.** Both commands seal and read back the manifest, and sign one more change. A recovered folder may name files that were imported and never placed.

**Tests.** `TestImportAndDropKeepTheStoredNamesAndABackupIsNotTakenForCurrent`, `TestAnEditGivesNoNamesToAProviderThatWasEmptied`.

**A first attempt** chose providers as `place` does, the emptiest first. So an import put names on a provider that `move --all` had just emptied, which was then blamed for
the released copies that it deleted. `TestCopiesBeingMadeOrReleasedAreNeverHeldAgainstAProvider` caught it. An edit now passes over providers that hold nothing.

**Two regressions,** found by an independent test of the fix, by a model. With the names stored at `import`, a machine lost before `place` left newest versions that had no copy, and `restore` gave nothing for them.
It now gives the newest version that has a holder, and still fails the file: `TestRestoreGivesAnEarlierVersionOfAFileWhoseNewestWasNeverPlaced`.
And `import` and `drop` waited two minutes for each hung provider. Storing the names now gives a silent provider 3 s, and takes 25 s in all, with more for a large manifest: `TestAnEditDoesNotWaitOutAHungProvider`.
