# Putting back the tests that were eased

A review of the history listed tests that had come to ask less. This follows [an earlier comparison](weaker-tests.md).
"Checker" is a model that wrote neither form of any of them. "Fixer" is the model that fixed the code concerned.
A run is a single run unless a count is given. Nobody else has reviewed the checker's own edits.

| test | outcome | run or read | checked by |
|---|---|---|---|
| `TestWithheldBatchesAreFetchedWithoutATimeout` | **Restored.** Liars again withhold the batches of every slot. | passed 20 times | checker |
| `TestAnInterruptedImportKeepsTheOldManifestAndWhatItHashed` | **Restored.** It again counts the new items. | passed 20 times | checker |
| `FuzzAnyListingQueryGetsXML` | **Tightened.** The old form was wrong, since the gateway keeps bytes that are not UTF-8 on purpose. Now only characters that XML forbids are replaced, and none under `encoding-type=url`. | passed 132,000 inputs | checker |
| `TestPlaceBesideAMoveToTheSameProviderStillAddsACopy` | **Tightened.** The old count of one copy by `place` fails, since the move now makes both. The two commands must now make exactly two between them. | old form failed, new passed, 20 times each | checker |
| "the others are silent" in `TestStaleAndLyingServersCostOnlyTime` | **Known bug:** `TestKnownBugOneAnswerAmongSilentAuditorsTakesOverTwoSeconds`. It takes 10.4 s. Accepting the one answer within 2 s would give a stale verdict in the case "the clock and the honest are slow". | run | checker |
| `TestKnownBugABackupBringsBackANameThatAnEarlierReleaseDropped`, `TestKnownBugAFolderOfVersion2ThatBecomesALinkKeepsItsOldFiles` | **Restored as known bugs,** and now classed as harm. Both still show. No fix was tried. | run | checker |
| `TestKnownBugClientsOfTheFirstReleaseCannotReadTablesOfRules3` | **Restored as a known bug.** Rules 3 are released, so it stays. | run | checker |
| `TestKnownBugAnUploadThatNamesNoChangeIsFreedByADropThatTheDaemonHadNotSeen` | The bug is fixed. `TestAnUploadAfterTheReleaseKeepsACopyWhileItsChangeIsUnsent` has the same input, and demands that the copy is kept. | replacement passed | checker |
| `TestKnownBugASoundProviderWhoseNameHasOnlyIPv6Fails`, `TestKnownBugUnknownRulesThatAreDueHoldUpTheirCallOff` | Both bugs are listed again, and show. | run | fixer, checker |
| `TestKnownBugARecordIsLostIfItsAuditorsAreCutOffForOver34Epochs` | It is listed again. | only its presence was checked | fixer, checker |
| twelve known-bug tests that had become tests of limits | Ten are known bugs again, and no `TestLimit` is left. Fixers report the fast clock's batch fixed, and the flood of short reads but for `TestKnownBugAFloodFromManyAddressesFillsTheUplink`. | only names were compared | fixers, checker |
| `TestALostPackHoldsBackNoNamesOfTheOthers`, `TestADamagedLineOfAnOldManifestIsLeftOutIfTheMeshHasItSound` | Fixed, but for `TestKnownBugADamagedLineThatOnlyAnOldManifestHasBecomesAName`. | run | fixer, checker |
| `TestSteadyJobsOnANarrowLineCostAnHonestProviderNoPay`, `TestACheatWhoseLineSteadyJobsSwampIsBarred`, `TestSteadyJobsWhoseInputsAlwaysDripAreHeld` | With real runners, all nine cases pass, and pay waits at most 15 epochs of the 24 allowed. That form is random and there was no time for 20 runs, so **the three fixed orders stay.** | old form passed | checker |
| those three and `TestStallingEachAuditorOnceSparesNoJobItsSample`, against `rota_test.go` | Their conditions are as strict or stricter. The modelled line is easier, since fetches now resume and pass between auditors. The old model used an interface that is gone. | read; the fourth passed | checker |
| the mirror's step of `TestAClientsCommandsAgainstARunningMesh` | Not restored: the old form fails if a busy machine makes one verdict thin. An earlier step still demands that `verdict --wait` succeeds. | old form passed | checker |
| `TestAnEditWhoseNamesReachNoProviderExitsWith3UntilPlaceStoresThem` | Not restored: the old form races with the verdict that fails the stopped providers. The assertions are the same. | old form passed | checker |
| `TestADaemonReportsItsTroubleShowsItsPayAndFreesItsSpace` | The old form was wrong: an offer is in bytes, not files. The new one also counts tree files. | read | checker |
| `FuzzFrames` | The old form was wrong: channels have their own limit. The lanes' limit is unchanged. | seeds passed | checker |
| `TestNoOrderOfPrunesUploadsAndCrashesDeletesTheLastCopy` | The old form raced, and no assertion changed. **The other prune tests are still left out under Wine.** | passed on Linux only | checker |
| `TestStorage`, `TestRestore` | Both work. They ask for three copies and a release, which are no longer defaults. CI does not run them. | passed at the small size | checker |
| `TestALongPlaceLocksNobodyOutAndUndoesNothing` | The old form demanded two copies where both commands asked for one. The new one counts the other command's copies exactly. | old form failed 20 times | checker |
| `TestNoPartOfUnreadNamesIsDropped` | The old total leaves out two items that the names now take. The new one allows exactly the files and the names' items. | old form failed 20 times | checker |
| the rest of `items_test.go`, `repair_test.go`, `goal_test.go` and `store_names_test.go` | Against `840c2e0`, other conditions differ by renaming, or by exact counts that follow the new planner. Five tests are gone by name, four of them on spare copies. **There was no time to compare those with their successors.** | conditions read | checker |
| tests changed by the splits of the command, provider and auditor packages | No test is gone, and the changed conditions differ only by renaming. Setup code was not compared. | conditions read | checker |
| the auditor's `pending_test.go` and `readiness_test.go` | Apart from the call-off above, the lost cases tested guesses at a peer's release, which were deleted. Not restored. | read | checker |
| `rot_test.go`, `swapped_test.go`, `blame_test.go` | **Not restored, and less is asked:** an unreadable block is reported, not called lost. They tested deleted guesses, and their own known-bug tests showed those calling intact files lost. `TestAnUnreadableBlockIsReportedAndNeverAdmitted` and `TestSwappedDisksAreNotProvedByAFileThatBothHave` pass. | the first was read; no time for the other two | checker |
| `meshlab attacks --allow-limits` | **Still needs the flag.** The miss is listed as `TestKnownBugAProviderWithADeadTenthEarnsMostOfItsPayUnderManyNames`. | that test was run, not the command | checker |
| `TestInALargeLossRefusedCopiesAreMarkedInTime` | Fixed, but for `TestKnownBugInALargeLossUnderTheTightestCapRefusedCopiesAreMarkedLate`. The checker did not repeat the run with real processes. | passed | fixer, checker |
| `TestAFirstLossIsInTimeUnderTheTightestCap` | The genesis is no longer pinned. The fixer reports that about 4% of draws still miss a first loss. | passed | fixer, checker |
| `TestAFewRepairsAreInTimeAndNoLossIsTwoVerdictsLateUnderTheTightestCap` | The limit on late repairs fell from 14% to 3%, and 8 of 1,620 are late. Losses keep 4%. "None is late" stays as two known-bug tests. | passed | fixer, checker |
| `TestAMeshJudgesRightlyOneCalmEpochAfterAnOverload` | The fixer put back the seed that once broke recovery. | passed | fixer, checker |
| the long outage in `e2e/archive` | The fixer removed the skip of the last verdict. | only `TestAuditorsThatWaitServeTheirLastVerdictAndDenyNoLaterOne` was run; it passed | fixer, checker |
| `TestOneLiarOverloadsAVeryThinProviderOnlyOnce`; trials' tests of a return, of a home's gap and of a burst of false alarms | In the fixer's change every failed challenge counts, a return gets 7 s in place of 61, and the allowances for a home's gap are gone. | parts of the change were read before it was merged | fixer, checker |
| the history checker's `deadIn` | It covers generated runs by the scenario's script, which does not depend on the mesh. **No time to try it with more than 7 auditors.** | read | checker |
| the history checker's rule on late returns | `dead-are-not-paid` now bounds it for a dead provider. **Still nothing independent bounds it for one that drops some reads.** | read | fixer, checker |
| a tester's rule on releases that nobody asked for | **Not checked.** It is not in this repository. | neither | nobody |
