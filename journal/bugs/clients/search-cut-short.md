# A stale answer, or a slow one, kept auditors and clients from the newest verdict

**Found by** independent tests of the operator's procedures, of clients and of known limits, by models.

**How it showed.** No verdict came while the holders of the last one took 2.5 s to answer. Two auditors that returned together, after 24 changes of charter, never caught up.
One stale auditor held a new client at verdict 1, run after run.

**Cause.** The first valid answer began a limit of 2 s on the whole search, and a laggard's "nothing newer" is valid. Honest servers were then still being followed, and nothing of that was kept.
An auditor's glance for a newer verdict had the same limit.

**Fix.** Until more than `f` have answered, only stalls limit a search. After that, a walk goes on if more than `f` servers are on one. Verified handovers are kept, and serve every walk.
A glance's requests outlive it, and the next glance uses their answers.

**What would not do.** Waiting for any walk that makes progress: heads are fetched newest first and checked oldest first, so a liar can make progress for ever. Once there is an answer, a walk gets one step for each epoch since.
Giving a glance 10 s: one silent auditor would then delay every catch-up by that.

**Cost.** If `f` or fewer answer and the rest are silent, a search for a late verdict takes 10 s, not 2, and up to 30 s with 300 auditors. A false lead can hold an auditor's search for 10 s.

**Tests.** `TestStaleAndLyingServersCostOnlyTime`, `TestVerifiedHandoversAreNotFetchedAgain` and `TestAGlanceHearsSlowHoldersAndIsNotHeldBySilentOnes` in `internal/access/remote`.
