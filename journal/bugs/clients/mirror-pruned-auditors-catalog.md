# `mirror` took an auditor's data folder, and pruned its catalog

**Found** by an independent test of the clients, by a model. The auditor then answered 404 for proofs of verdicts that it keeps. The archive's own folder was accepted too.

**Cause.** A new mirror took any store in `catalog`, so that it could follow `verify` in the same folder. It looked for an auditor's mark only beside `v1`, which an auditor keeps one level down.

**Fix.** It takes only a store that is empty, or that only clients have written to.

**Test.** `TestAMirrorRefusesTheCatalogOfAnAuditorOrArchive`.
