# `mirror` deleted a running auditor's verdicts

**Found by** an independent test of the clients, by a model. `mirror DATA/public` with a shorter `--keep` exited with 0, and the auditor had lost its older verdicts.

**Cause.** Any folder that has the genesis counted as a mirror.

**Fix.** `mirror` refuses a folder `public` that lies beside an auditor's `records`, unless it has a mirror's catalog. A mark that only mirrors write was not built, since existing mirrors lack it. It costs nothing.

**Test.** `TestAMirrorRefusesAnAuditorsFolder`.
