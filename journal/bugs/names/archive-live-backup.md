# `recover` could neither open nor mend a damaged catalog

- **Found by** an independent test of the operator's tools, by a model.
- **Showed:** a backup taken while a change was signed had that change's index and not its file, and `recover` exited 1. With one bit flipped in an old change it exited 0, and so did `found --anew`, whose auditors then refused the chain and never started.
- **Cause:** `recover` had to load the newest version first, and read only the headers of the changes that it held. `found` read none.
- **Fix:** `recover` reads the newest version whole. If that is damaged, it moves the catalog to `catalog.damaged` and builds it again, from its own changes and then the auditors', keeping any that were never sent. It then reads every change and fetches those that are wrong. `found` refuses a chain with a damaged change.
- **Cost:** both commands read all changes. A damaged catalog stays on the disk until its owner deletes it.
- **Test:** `TestRecoverMendsTheCatalogAndKeepsAChangeThatWasNotSent`, `TestNoMeshIsFoundedOnADamagedChange`.
- **Options that lost:** setting the catalog aside for any damage would stop `restore`, which needs no old change, wherever no auditor is left.
