# After an outage, `recover` stopped at the founding, or walked the whole history

**Found** by an independent test of the operator's tools, by a model. The auditors had restarted, and waited for the word.

- With all founders replaced, `recover --server` exited with 0 at change 2 of 7, with no names. A folder that was one change behind could not catch up, and so could not give the word.
- With one auditor silent, fetching one change took 151 s in a chain of 14.

**Cause.** Auditors that wait serve their last verdict only to those that say they are catching up. With none, the walk began at the genesis. It asked only the roster of each change's time, and waited for every seat.

**Fix.** `recover` and catching up take that verdict too, since what it has adopted is final. With none they begin at the folder's last adopted change. Where a change's roster does not answer, they ask the given servers and the folder's newest roster. They go on as soon as a quorum holds one change.
The note of the last adopted change is deleted when the mesh is founded anew.

**Tests.** `TestRecoverGetsTheWholeChainFromAGivenServerWithNoVerdictAndNoFounders` and `TestWithNoVerdictCatchingUpBeginsAtTheLastAdoptedChange`.
