# The simulated year counted fewer losses than it expected

**Found by** a review of eased tests, by a model. The test that compares the estimate with a count had turned off the quick repair of last copies. With that on, 35 losses were expected and 18 counted.

**Cause.** The estimate takes the hour in which a copy is made for one at risk. The count took the copy for finished at once. Beside a patience of 48 hours that did not show. With quick repair it is much of the time at risk.

**Fix.** A simulated copy fails if all its sources have left by the next hour. The estimate's formula is unchanged, so the manual's table was not run again: it changes only where a simulated item is lost.

| 2 copies | before: expected, counted | after |
|---|---|---|
| that test's scenario, the sum of 16 seeds | 618, 480 | 627, 621 |
| 4,000 items, volunteers stay 20 days, no bulletins | 813, 574 | 805, 834 |
| 4,000 items, volunteers stay 12 days, with bulletins | 882, 269 | 840, 846 |

**Test.** `TestTheExpectedLossesAreThoseCountedWithUrgentRepairs` has the last two with 1,300 items. One run of the first gives about 39 losses, and the test needs 200.
