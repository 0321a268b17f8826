# Losses and repairs were later than the cap on load required

**Found by** a review of eased tests, by a model. With 31 auditors, 10 liars and one run for 1,800 copies, 13% of many repairs took over two epochs, and a first loss was a verdict late for 10 of 130 seeds.
Both had been put down to the cap. We logged every read of the late copies. All figures are simulated, with the draws of rules 5.

| cause | fix | before | after |
|---|---|---|---|
| Nine in ten late repairs were at the one *large* provider. With more than one run, a vote took four reads in place of two, because the cap was taken to have room. | Votes take the extra reads only while few claims wait there. | 219 of 1,620 repairs | 17 |
| A repair made the true claims of the last slots false. Their accusers then went last at that provider, behind hundreds of restorations. | Claims from shortly before a withdrawal count against nobody. | 125 of 3,618 losses, in four seeds | 102 |
| If the first control was a lost copy too, the claim waited three slots for more evidence. | Near an epoch's end the claim is made without that. Votes need as much as before. | 10 of 130 seeds | 5 |

Spot checks now also leave a provider's room to restorations. That alone changed nothing measurable.

**Tried, and not kept.** Looking for restorations eagerly from the withdrawal on gave 16 and 13 late repairs, for 17 and 11. Having everyone recheck losses in the last slots gave 95 late losses for 102, and 88 late repairs for 68.

**Cost.** In a small mesh, a vote at a crowded provider rests on as few reads as it does in a large one.

**What is left.** The first release's target was that none is late, and it is not met. About 1 to 2% of those repairs and 3% of those losses are. The five first losses were all hit in the eighth slot, and their tests needed more reads than the last slots have.
[Some lateness cannot be avoided](../../limits/votes-under-the-cap.md), but that does not prove these rates to be the least.

The simulation had pinned its genesis, to keep the draws with which a first loss was in time. It founds its mesh under the default rules again. So a change of the defaults draws anew, and can meet the fault that is left.

**Tests.** `TestAFewRepairsAreInTimeAndNoLossIsTwoVerdictsLateUnderTheTightestCap`, whose limit for repairs went from 14% to 3%, `TestAClaimThatARepairOvertookPutsNoAccuserLast`, `TestAFirstLossIsInTimeAlthoughItsControlIsLostToo`.
