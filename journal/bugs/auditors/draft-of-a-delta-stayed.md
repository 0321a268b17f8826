# A crash left the draft of a delta behind

**Found by** killing real auditors while they stored tables of 20 MB as deltas. Every table stayed whole, but a half-written `.table-delta` file stayed until its epoch was dropped, which is 90 days by default.

**Fix.** The whole table is still there after such a crash, so the auditor shrinks it again. It now deletes that epoch's drafts first.
Doing so at each start would have listed every epoch's folder.
