# Version 4 of the manifest has a checksum on each line

Superseded by [snapshots.md](snapshots.md).

This entry supersedes the fix in [bug-recover-keeps-misplaced-lines](../bugs/names/recover-keeps-misplaced-lines.md), and completes [bug-import-loses-after-starting-again](../bugs/names/import-loses-after-starting-again.md).

**Problem.** `recover` guessed which lines were damaged from their order. It kept a changed line that was still in order, and left out sound lines beside a damaged one or in a sorted file.
Two more faults come from keeping the names apart from the chain. An edit that reached no provider exited with 0. Two archives with the same key and records had the same first change, so their revisions were compared.

| option | outcome |
|---|---|
| Make the stored parts the truth, and list their head in the same change as the items | Not built. It ends merging, but touches every command that reads names, and snapshots are to replace the manifest. |
| One hash of the whole file | It exists already in `manifest-stored.json`, and cannot say which lines are sound. |
| A CRC-32C at the end of each line | Chosen. It adds 17 bytes a line, and each line stays JSON. `recover` keeps exactly the sound lines and sorts them, and `withoutSeams` is deleted. |

A manifest of versions 1 to 3 has no checksums until its next edit, so `recover` keeps each of its lines that decodes.

**Exit code.** `import` and `drop` exit with 3 if the mesh has names and they cannot update them, unless given `--no-submit`. The edit is still lost with its folder, but no longer in silence.

**First change.** We first tried to drop a random ID in the first change, which would have left no trace, but the catalog refuses to drop what it does not list.
So if `init` is given an existing key, its first change lists a random item and a second drops it. A new key makes the change unique by itself.

**Not fixed.** Versions 1 and 2 recorded neither drops nor whether a folder was reached through a link, and nothing can supply those facts now. The manual gives the steps that avoid both.

**Tests.** `TestMendingKeepsExactlyTheSoundLinesWhateverTheirOrder`, `TestAnImportOutranksOlderNamesAfterStartingAgainWithTheSameKeyAndRecords`, `TestAnEditWhoseNamesReachNoProviderExitsWith3UntilPlaceStoresThem`.
