# After a clock was put back, `place` undid a newer import and never uploaded it

**Found by** an independent test of faults reported against similar systems, by a model.

**How it showed.** One import ran with the clock a day ahead, and the folder was moved. A later edit was imported, but `place` made the old version current again, and `restore` gave that.

**Cause.** A merge ordered versions by the time of their import.

**Fix.** Version 3 of the manifest gives each line the revision of its last change, and merges go by that. A revision is above all that the manifest has seen, and rises with the catalog's number. So an import into an old copy also comes after what the mesh has stored. Lines from earlier versions have revision 0, and among those a version that was once replaced stays replaced.

**Cost.** Earlier releases cannot read version 3. A line is about 20 bytes longer.

**Tests.** `TestEveryEditSurvivesAMergeWithAnOlderCopyWhateverTheClockSays`, `TestAnImportIntoAnOldManifestComesAfterWhatTheMeshHas`, `TestManifestsOfVersion2MergeAndOpenWhole`, `TestAStoredManifestOfVersion1OpensWhole`.

**Not taken.** A counter alone. A backup would count on from its own number, and lose to older edits in the mesh.
