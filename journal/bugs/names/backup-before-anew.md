# `recover` confirmed a backup from before `found --anew`, and left it on the dead mesh

- **Found by** an independent test of the operator's tools, by a model.
- **Showed:** it exited 0, `repair list` then failed, and `recover --genesis NEW` was refused.
- **Cause:** a mesh that gave no verdict was taken for one that had none yet, and the two share their chain. A folder took no genesis but its own.
- **Fix:** with no verdict, `recover` asks the servers for their genesis, and refuses if most have a later one. It takes a later genesis of the same name from `--genesis`, and keeps the old file.
- **Cost:** none.
- **Test:** `TestABackupFromBeforeAFoundingAnewIsRecoveredOnlyIntoTheNewMesh`.
- **Options that lost:** taking the auditors' genesis unasked. Nothing signs it.
