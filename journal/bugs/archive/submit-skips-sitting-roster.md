# `submit` exited with 0 without asking any auditor in office

**Found by** an independent check of recorded requests against the promises, by a model.

**How it showed.** Three changes of roster were signed offline: add four, remove the founders, add a fifth. Only the newcomers got them, so no change was ever adopted again.

**Cause.** Changes went to the newest roster and the one before it, and a quorum of either was enough.

**Fix.** They go to every roster back to that of the adopted change, which is the median of what the newest roster's auditors say. A quorum of that roster, or of the next, must hold them.

**Cost.** One more request to each auditor in a survey, once a mesh has had three rosters.

**Tests.** `TestSubmitReachesTheRosterInOfficeBehindSeveralChangesOfRoster`.

**A regression,** found by an independent test of the fix, by a model. Five newcomers that had not caught up outvoted four auditors in office, so `submit` wanted a quorum of founders that had left. The higher median of the two newest rosters now counts: `TestNewcomersThatAreBehindDoNotBringBackTheFounders`.
