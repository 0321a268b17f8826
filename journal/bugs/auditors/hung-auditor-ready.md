# An auditor whose disk hung stayed ready

**Found by** an independent test of a mesh under power cuts and hung disks, by a model.

**How it showed.** With its file system frozen, an auditor gave 200 for `/readyz`, served an ever older verdict as its latest, and listed no problem.

**Cause.** Only a write that ended with an error counted as a failing disk.

**Fix.** A write that has run for 30 s counts too, until it ends. The auditor is then `stopped`, and not ready for a change of roster either.

**Cost.** Two atomic stores for each write. A disk that takes over 30 s for one sync sends clients to other auditors.

**Tests.** `TestAnAuditorWhoseDiskHangsIsNotReady`.
