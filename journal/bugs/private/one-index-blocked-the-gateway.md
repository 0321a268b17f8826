# One unreadable private folder stopped a member's gateway

**Found** by an independent test of clients, by a model. While the holders of one index hung, 19 of 20 published files got 503 after 45 seconds, round after round.

**Cause.** Every request needed all of the member's folders. Their indexes were read one after another, under one lock, and a failure was never remembered.

**Fix.** An index is opened only for a path in its group, beside the group's others, and apart from the request. A folder that is open waits at most 3 seconds in each verdict for the others, and a failure stands for as long.

**Cost.** The top listing names a group that has a folder, even if none is placed yet.

**Test.** `TestAFolderWhoseIndexHangsHoldsUpNoOtherPath`.
