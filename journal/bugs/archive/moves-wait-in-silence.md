# Leavers and lower capacities waited with no error

**Found by** independent tests of upgrades and of the life of a copy, by models. A volunteer stayed over its new capacity for 32 epochs, though ten small items could have moved. A leaver kept all its copies for 40 epochs, beside an empty provider. Nothing was logged.

| cause | fix |
|---|---|
| The excess was the first copies by ID, whether or not they could move. | The planner chooses it: first the copies that are replaced already, then those that have a target. After a refusal it chooses again. |
| Recorded moves never went to a provider that had been emptied in the last 7 days, though `move` did. | It is the last choice for a volunteer's copies. The archive's own recorded moves still avoid it, and say so. |
| Recorded moves were optional work, whose failures nobody reported. | `repair` and the service report them. `repair status` plans without asking any provider, and lists what has no target. |

The choice of the excess is not stored. It stays the same while a release awaits audits, because replaced copies come first. At signing, a copy is released only while its provider is still over the capacity.

**A failed attempt** lifted the bar for all recorded moves. When the archive drained several providers, the copies then went to whichever was empty first. `TestProvidersThatAllLeavePassNoCopyAround` showed it.

Another made moves even of the excess that had no target, so that they would be reported. Two providers over their capacities then both waited for an item that one could have given up. The seeded test found that.

**Cost.** A provider that was emptied and not yet retired can get a leaver's copies, if no other has room. `repair_incomplete` is 1 while a move is stuck.

**Tests.** `TestAnItemThatCannotMoveStallsNoShrink`, `TestAShrinkPassesOverACopyThatItsTargetRefuses`, `TestAProviderThatAMoveEmptiedTakesALeaversCopiesIfNoOtherCan` and `TestWorkThatHasNoTargetIsReportedUntilItHasOne`.

`TestInAnyOrderOfVolunteersStepsEveryRequestIsAnsweredAndEveryMoveEndsOrIsReported` is the seeded test of all three.
