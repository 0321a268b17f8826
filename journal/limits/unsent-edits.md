# Edits that never left the archive's folder

**Names that reached no provider are lost with the folder.** Two imports of the same bytes under different paths leave the mesh only different hashes, from which neither path can be computed. The command exits with 3, or warns with `--no-submit`, so nothing was confirmed.
That is a proof if no machine can be reached. If auditors can, the names could go into the catalog, as [they do with only stock servers](../bugs/names/names-with-only-stock-servers.md). Its bound of 32 MiB is a choice, though some bound is needed.
`TestKnownBugAnEditWhoseNamesAreNotStoredIsLostWithTheFolder` shows it.

**An unsent change is set aside if another folder sends first.** The other folder cannot know of it, and one chain has one change for each number. So it can only be repeated, by the user or by the program.
Take an unsent `drop x`, and another folder's import that finds `x` unchanged and signs nothing for it. If the import came first, `x` must go. If it came last, `x` is confirmed and must stay. Both orders leave the same folders and chain, so the program asks the user.
That does not show that no command could be repeated safely. One that sets a value which the other folder left alone could be. `TestKnownBugAnUnsentChangeMustBeRepeatedIfAnotherFolderSendsFirst` shows it.

## Attempts

**Names in the catalog whenever their upload fails, and with no bound.** A build did both. The known bug's test passed, and with both providers down the names of a new import survived the folder.
Those 2,000 files had 88,892 bytes of names and took 4,947 entries, which were all still listed after the providers had returned and `place` had succeeded. At that rate a million files take 2.5 million entries at every auditor, by calculation.
One outage of the archive's line to providers would cause that, for files that have no copy either. Without the bound, `TestNamesThatOutgrowTheCatalogAreReportedAndTheLastThatFitStay` failed. It was not kept. A lower bound for this use was not tried.

**Repeating a drop that was set aside.** A build replayed a rival's drops like those of a listed head, and gave up their items. The known bug's test passed.
In a second test, the other folder imported the unchanged file after the unsent drop, and sent a change. The build then took that file's name and both copies; without it they stay. So it was not kept. Repeating commands that only set a value was not tried.
