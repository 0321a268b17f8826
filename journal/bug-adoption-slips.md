# A change that arrived at cutoff kept the epoch's earlier ones from being adopted

**Found by** an independent check of recorded requests against the promises, by a model.

**How it showed.** With one of four auditors down, a change reached two of the others just before they sealed. The verdict adopted nothing, though all three had held earlier changes for seconds.

**Cause.** A seal names only its newest change. Seals that name N, N+1 and N+1 reach N by number, but only one vouches for N's hash, and it could be a liar's.

**Still open.** One attempt was made, and undone. An auditor that saw this amended its seal: it signed the same listing again, with its own change N. No format or rule for a valid value changed,
the case passed, and so did the model check, the simulation's seeds and its planted bugs.

An independent test of that fix, by a model, then stopped agreement for good. The same three seals now gave two values, one with the amendments and one without. After two of the three auditors restarted,
they had forgotten one value that the third insisted on, and every round split. That is a fault in how `agree` spreads values, which amendments made easy to reach. A stall is worse than a change adopted late.
The simulation missed it because it has only one change, so nobody ever amended. That fault is [fixed](bug-forgotten-common-value.md). A second attempt needs differing changes in the simulation.

**Test.** `knownbugs/record/adoption_slips.py`, expected to fail.

**Other options.** Seals that list their ancestors need a new format, which old and new programs could not share. Naming only changes of a certain age moves the boundary and keeps the fault.
Naming the oldest change after a verdict that adopts nothing still loses an epoch.
