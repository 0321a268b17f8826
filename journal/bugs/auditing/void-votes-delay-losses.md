# Votes in void batches left deleted copies unmarked for epochs

**Found by** an independent test of suspected faults, by a model. With ten liars of 31, three or four of six deleted copies were marked after three epochs.

**Cause.** Auditors stop rechecking once the votes heard decide a claim, and they counted votes that the verdict did not. The decision outlived the verdict if a vote of the next epoch had come first.

**Fix.** Batches that their verdict cannot read stay off the agenda, as do votes dated before their claim. If a verdict disagrees with what its epoch's votes seemed to decide, the subject has lapsed. Every auditor then rechecks it, and only a verdict decides.

**Cost.** A lapsed claim takes a recheck from every auditor, where a wave takes about half.

**Test.** `TestVotesThatAVerdictLackedEndNoRecheckAgain`.
