# An item with 64 holders was not repaired

**Found by** the author of another fix, a model, [from the code](../tests/leads-without-tests.md). With real daemons in one process, an item that 63 of its 64 holders had lost got no copy, and `repair` reported no failure.

**Cause.** A new copy waited for room in the list of holders, and the release of a lost copy waited for the new copy. The limit of 64 is part of the catalog's format.

**Fix.** If the list is full and the item needs a copy, the planner gives up the worst lost or abandoned copy first. That passes the test of an explicit `release`: a copy at a verified holder has just been verified whole. The next pass adds the new copy. Nothing changes for a shorter list, or while a move is under way.

**Cost.** This one copy goes before it is replaced. Only one goes at a time, since the sound parts of the others may yet be needed. So an item that needs many new holders takes a pass for each.

**Left.** An absent copy may be whole, so it stays listed for weeks, and a list that is full of those still has no room: `TestKnownBugAnItemWithAFullListOfAbsentHoldersIsNotRepaired`. Nothing is done if no copy is good, either.

**Tests.** `TestAnItemWithAFullListOfHoldersIsRepaired`, `TestAFullListGivesUpOnlyItsWorstCopyAndOnlyForOneThatIsWhole` and `TestRepairMakesRoomInAFullListOfHoldersOnlyIfTheLastCopyIsWhole`. Each fails without the fix.
