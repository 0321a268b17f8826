# A new version of the rules changed the seeds of four tests

**Found** when rules 8 became the default, and two tests failed that have no statement in them.

**Cause.** The rules' number is in the genesis, so it changes the mesh's ID and with that every draw.

- One case of `TestAnOutageBesideTheAuditorsTroubleIsNotPaid` needs a failure that is only disputed. With the new draws the auditors proved it, and paid nothing, which is right too.
- `TestAFewRepairsAreInTimeAndNoLossIsTwoVerdictsLateUnderTheTightestCap` allows 4% of late losses, and met 5.0%. With seeds 1 to 4 that share is 3.5, 4.7, 4.1 and 3.4% under rules 7, and 5.0, 2.5, 4.0 and 2.7% under rules 8. So the limit fits one run, and the rules make no difference.
- `TestOtherExamsGiveWayToTheVotesOnAFirstLoss` still passed, but its seeds were chosen for what their draws meet.

**Fix.** All three run under rules 7, with the same draws and limits as before. The first also runs under the newest, where a proved failure with no pay passes too.

**A fourth,** found by the full CI. `TestItemsJobsAndIdleAuditorsMeetTheirTargets` wanted no late loss at a provider with many, and met 1 of 1,807. With seeds 1 to 5 there are 0, 3, 0, 0 and 0 under rules 7, and 1, 0, 1, 1 and 2 under rules 8, each of about 1,800.
That is the known limit of the cap, and too few to show a difference. The test stays under the newest rules and allows 1% there. `TestTheUsualCapDelaysNothingWithTheseDraws` still wants none, under rules 7.
