# `place` waited for dead providers one after another

**Found by** an independent test of the fixes to the archive's commands, by a model.

**How it showed.** With 12 of 40 providers off the network, it took one time limit for each. The second version waited for them side by side.

**Cause.** The fix for slow lines tries a starved transfer again alone, and each dead provider got such a trial.

**Fix.** Once one trial has found its peer at fault, all the peers that await theirs get the least of requests together, while the line is still held. Those that stay mute need no trial.

**Cost.** 10 s more, once for each group of dead providers. The case now takes 21 s, and 11 s with one dead.

**Tests.** `TestDeadPeersAreNotWaitedForInTurn`.
