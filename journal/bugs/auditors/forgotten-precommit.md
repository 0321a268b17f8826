# Liars could use a forgotten precommit for a second decision

**Found by** an independent check, by a model, of [what was thought impossible](../scoring/two-worlds.md). It was shown in the model and on `agree`, not on real processes.

**How it showed.** An auditor precommits to a liar alone, and loses its disk. It knows that, but its peers show no lock yet. The liar then completes the decision
at one slow auditor, and runs the next round for another value with the rest, and with the forgetful one.

**Cause.** The auditor took over the lock that peers had when it asked. A quorum with its forgotten vote could still form afterwards.

**Fix.** A quorum of others includes an honest member of any quorum that the auditor was in. So their positions bound the rounds that it can have voted in, and it signs no vote in those.
If one of them had prevoted, it also asks until a quorum of others have finished that round, and only then takes over their lock. Any quorum will do, so further answers undo a liar's boast. No message changed.

**Rejected: signing nothing in the open epochs.** With no seal from such auditors, two damaged disks of four stopped the mesh for good. So did one, when another auditor died later in its open epochs.
A time limit would mend that, but `f` liars can always make it run out, by staying silent.

**Cost.** An auditor that returns damaged while the others are voting needs a quorum of others until they have finished the round, and not just until they have answered. Otherwise nothing changes.
The model check takes over a minute longer.

**What remains.** An old disk that no peer gives away, and promise 2. A forgotten acknowledgement can still complete a receipt. To be safe the auditor would have to seal after a quorum of others, which is the rule that was rejected.

**Tests.** `TestALiarCannotUseAForgottenPrecommitForASecondDecision` in `internal/agree`, and `witnesses_test.go` in `internal/agree/replica`, whose two tests fail under the rejected rule.
The model holds with one liar and one noticed loss over three rounds, in 28 million states, and breaks without the second wait.
