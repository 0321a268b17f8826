# After starting again, a new import lost to older names

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**How it showed.** An archive had started again. Its folder was later recovered with no provider in reach, and an edited file was imported. `place` never uploaded the edit and `restore` gave the old bytes, both with exit 0.

**Cause.** A revision is at least a million times the change's number, so that an edit outranks all that is stored. The copied manifest kept the old chain's revisions, and the new chain began at 1. The same made `place` list again what the new chain had dropped.

**Fix.** A manifest's head names its chain, by the root of the first change. Revisions of another chain are read as below a million, in the order of their changes.
Renumbering any manifest that is ahead of its chain was rejected: once the new chain is longer, the old manifest, copied in again, would outrank real edits.

**Cost.** One more field in the head, and one header read for each pass over the manifest. A chain begun with the same key and the same records has the same first change, and is not told apart; starting again is for a lost key. Mending that needs something unique in the first change, which has no field for it.

**A regression,** suspected by an independent test of the fix, by a model. Edits between two changes got the same new revision, so merging two old manifests undid a drop.
A line now keeps its former revision as `inherited`, which breaks the tie. Letting the drop win every tie would have lost a name that was imported again.

**Tests.** `TestEditsBetweenTwoChangesKeepTheirOrderAfterStartingAgain`, `TestAnImportOutranksOlderNamesAfterStartingAgainWithTheSameKeyAndRecords`, `TestAnImportOutranksTheStoredNamesAfterStartingAgain`, `TestPlaceUndoesNoDropThatAnInheritedManifestLacks`.
