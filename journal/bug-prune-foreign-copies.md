# Pruning deleted another mesh's or another provider's copies

- **Found by** an independent test of the daemon on real processes, by a model.
- **Showed:** with two meshes of one name in one folder, the second lost 10 of 10 items. With two disks mounted at each other's `v1/items`, `provider prune` deleted about half of the other provider's listed copies.
- **Cause:** a folder recorded a mesh by its name alone, and a daemon with no key not at all. The record lay in `v1/state`, which need not be on the disk that it guards. Only the daemon checked the store's identity.
- **Fix:** the daemon also records the archive's key, or that it has no key, and does so beside the identity, once the store has proved itself. The command and the daemon both call `Run.checkStore` before each deletion.
- **Cost:** a folder that was ever served with no key is not pruned until its operator removes that record. A daemon must run once with this release for the new records to exist. Two meshes with one name and one archive key still count as one that was founded anew.
- **Test:** `TestTheCommandDeletesNothingFromAnotherProvidersDisk`, `TestAFolderRecordsAMeshOfTheSameNameAndADaemonWithNoKey`.
