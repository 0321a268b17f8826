# An auditor that was away reported paid job records as missed

**Found by** an independent test of jobs, by a model.

**How it showed.** After a pause of six epochs, an auditor logged 28 of 40 records as in no verdict. All had been paid.

**Cause.** It saw only the newest verdict's lists of paid jobs, and took an older record's absence from them as proof.

**Fix.** A record is missed only if the lists that were seen cover every epoch that could count it. Any other is logged and counted as untraced.

**Cost.** None.

**Tests.** `TestARecordIsMissedOnlyIfEveryVerdictThatCouldCountItWasSeen` in `internal/challenge/carry`.
