# A kill while a raise was signed again left the old rules

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**How it showed.** With parameters scheduled, a command was killed between signing the old rules and the new. The mesh went back to the old ones, and `recover` took that for the operator's choice.
Once auditors [refused lower rules](../auditors/rules-go-down.md), the command's change waited in silence instead.

**Cause.** With a schedule the pair was two separate settings of parameters, and no note owed the second.

**Fix.** The note of what is owed can hold two changes, the raise and then the schedule. It is on disk before the old rules are signed, and nothing is sent until it is settled.

**Cost.** None: it signs three changes in place of four.

**Test.** `TestACrashWhileARaiseIsSignedAgainLeavesItOwed`.

The same tester took a mesh back to the old rules with no kill, by adding auditors of an earlier release in the epoch of the raise. The auditors' refusal of lower rules ended that.
