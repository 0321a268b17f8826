# `withdraw` said nothing of a daemon that was down

**Found** by an independent test of the fixes to takedowns and private folders, by a model. A daemon without a genesis was being restarted during a takedown. `withdraw` exited with 0, and the daemon went on serving the file.

**Cause.** A daemon that did not answer counted as one that follows verdicts.

**Fix.** In part: `withdraw` names each daemon that it could not ask. It still exits with 0. Nothing records which daemons follow verdicts, and with 80 holders for a stripe an exit of 3 for each silent one would fail most takedowns.

**Test.** `TestKnownBugAStoppedDaemonThatFollowsNoVerdictsDoesNotCountAsServing`, which also checks that the daemon is named.
