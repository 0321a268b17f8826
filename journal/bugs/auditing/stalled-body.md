# A stalled upload that an auditor meant to refuse was never answered or cut

**Found by** an independent test of jobs and the guards on input, by a model.

**How it showed.** Six such requests were still open after 150 s.

**Cause.** Only a handler that read the body set a deadline. Go's server drains an unread body before it sends a refusal.

**Fix.** Every request with a body gets the deadline of an upload's first step, before any handler runs.

**Cost.** None.

**Tests.** `TestAStalledBodyThatNobodyReadsIsCut`.
