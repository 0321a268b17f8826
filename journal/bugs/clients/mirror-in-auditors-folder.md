# `mirror` deleted a running auditor's verdicts

**Found by** an independent test of the clients, by a model. `mirror DATA/public` with a shorter `--keep` exited with 0, and the auditor had lost its older verdicts.

**Cause.** Any folder that has the genesis counted as a mirror.

**Fix.** `mirror` refuses a folder that has a verdict, but neither a mirror's catalog nor its explorer. A first attempt looked for the auditor's `records` beside it, and an independent test got past that with a bind mount. A mark that only mirrors write was not built, since existing mirrors lack it. It costs nothing.

**Test.** `TestAMirrorRefusesAnAuditorsFolder`.
