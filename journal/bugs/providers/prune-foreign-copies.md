# Pruning deleted another mesh's or another provider's copies

- **Found by** an independent test of the daemon on real processes, by a model.
- **Showed:** with two meshes of one name in one folder, the second lost 10 of 10 items. With two disks mounted at each other's `v1/items`, `provider prune` deleted about half of the other provider's listed copies.
- **Cause:** a folder recorded a mesh by its name alone, and a daemon with no key not at all. The record lay in `v1/state`, which need not be on the disk that it guards. Only the daemon checked the store's identity.
- **Fix:** the daemon also records the archive's key, or that it has no key, and does so beside the identity, once the store has proved itself. The command and the daemon both call `Run.checkStore` before each deletion.
- **Cost:** a folder that was ever served with no key is not pruned until its operator removes that record. A daemon must run once with this release for the new records to exist. Two meshes with one name and one archive key still count as one that was founded anew.
- **Test:** `TestTheCommandDeletesNothingFromAnotherProvidersDisk`, `TestAFolderRecordsAMeshOfTheSameNameAndADaemonWithNoKey`.
- **A test of the fix,** by another model, found two regressions, each of which let `prune` delete a second mesh's copies. A daemon that saw the folder read-only started without a record, and an earlier release's `prune` did not see the records' new place. Each user is now recorded in both places, and a daemon with a key again refuses to start unless it is recorded. So a read-only folder of an earlier release needs the archive's record, whose path the error gives. A daemon with no key [still started](keyless-daemon-unrecorded.md), as it always had (`TestADaemonWithAKeyStartsOnlyIfItsFolderRecordsIt`, `TestAUserIsAlsoRecordedWhereEarlierReleasesLook`).
