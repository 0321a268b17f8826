# One early run let a mirror into an auditor's folder

- **Found by** an independent test of the clients, by a model. It was a regression of the [second guard](mirror-in-auditors-folder.md).
- **How it showed:** `mirror` ran in a new auditor's `public` before its first verdict. A later run exited with 0 and deleted four verdicts.
- **Cause:** the guard knew an auditor's folder by a verdict, and the early run left the folders by which it knew a mirror's.
- **Fix:** a mirror makes its `catalog` before any of the mesh's files, so a folder that has those but nothing of a mirror's is refused. The auditor also leaves an empty `.auditor` there, for a mirror that ran before the auditor had ever started.
- **Cost:** a mirror that was begun from a copy of an auditor's folder must leave that file out. A mirror that is already following when the auditor first starts was [not stopped](following-mirror-not-stopped.md).
- **Test:** `TestAMirrorRefusesAnAuditorsFolder`, again with no verdict, and `TestAMirrorRefusesAnAuditorsFolderThatItHadEnteredFirst`.
