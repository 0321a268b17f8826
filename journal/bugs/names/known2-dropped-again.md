# `prune` deleted an item that was dropped and then uploaded again

- **Found by** the project's own notes, and reproduced by an independent test, by a model.
- **Showed:** ten files were dropped, imported again, and placed with `--no-submit`. A week later `prune` deleted their only copies.
- **Cause:** a drop at any time freed a copy, even one that came later.
- **Fix:** an upload names the archive's newest change, its *basis*, and the daemon keeps that in `v1/state/bases`. A dropped item's copy is freed only by a drop after its basis, and any other only once a later change is in a verdict.
- **Cost:** a small synced file for each upload. A copy that an earlier daemon took, or that came by other means, has no basis and is guarded by `--keep` as before.
- **Uploads that name no basis,** as an earlier release's do, were still deleted. The daemon now notes the newest change that it has seen adopted. If the drop is not yet among those, or the daemon has no genesis, nothing tells an upload after the drop from one before it. A later review, by a model, pointed out that this deletes an only copy. So a drop now never frees a copy whose upload named no basis. Its operator must delete it by hand.
- **Test:** `TestAnUploadAfterTheReleaseKeepsACopyWhileItsChangeIsUnsent`, `TestAnUploadsBasisIsKeptForAsLongAsItsCopy`.
- **Options that lost:** comparing the file's time with the drop's epoch needs two clocks to agree, and never frees a copy that was dropped in the hour of its upload. The basis was first kept as the text of a symbolic link, which takes no block; links that lead nowhere broke tools that copy a store.
