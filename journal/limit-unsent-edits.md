# Edits that never left the archive's folder

**Names that reached no provider are lost with the folder.** Two imports of the same bytes under different paths leave the mesh only different hashes, from which neither path can be computed. The command exits with 3, or warns with `--no-submit`, so nothing was confirmed.
That is a proof if no machine can be reached. If auditors can, the names could go into the catalog, as [they do with only stock servers](bug-names-with-only-stock-servers.md). Its bound of 32 MiB is a choice, though some bound is needed.
`TestKnownBugAnEditWhoseNamesAreNotStoredIsLostWithTheFolder` shows it.

**An unsent change is set aside if another folder sends first.** The other folder cannot know of it, and one chain has one change for each number. So it can only be repeated, by the user or by the program.
Take an unsent `drop x`, and another folder's import that finds `x` unchanged and signs nothing for it. If the import came first, `x` must go. If it came last, `x` is confirmed and must stay. Both orders leave the same folders and chain, so the program asks the user.
That does not show that no command could be repeated safely. One that sets a value which the other folder left alone could be. `TestKnownBugAnUnsentChangeMustBeRepeatedIfAnotherFolderSendsFirst` shows it.
