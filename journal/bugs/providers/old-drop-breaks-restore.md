# Files dropped under the first release were listed again after the upgrade

- **Found by** an independent test of the operator's tools, by a model.
- **Showed:** `archive files` had them, and `restore` exited 1, since their items were in no catalog.
- **Cause:** that release's `drop` left the name in the manifest.
- **Fix:** `import`, which the upgrade asks for, completes those drops: it takes away a line of version 1 whose item a change has dropped and none lists.
- **Cost:** a lookup for each such line.
- **Test:** `TestImportTakesAwayTheNamesThatTheFirstReleaseDropped`.
