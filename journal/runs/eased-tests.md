# Putting back the tests that were eased

A review of the history listed tests that had come to ask less. This follows [an earlier comparison](weaker-tests.md).
"Checker" and the second, third and fourth checkers are models that wrote neither form of the tests that they checked. "Fixer" is the model that fixed the code concerned.
A run is a single run unless a count is given. The second checker reviewed the first one's edits, and the fourth the second one's. Nobody has reviewed the fourth one's two edits, which only ask more.

| test | outcome | run or read | checked by |
|---|---|---|---|
| `TestWithheldBatchesAreFetchedWithoutATimeout` | **Restored.** Liars again withhold the batches of every slot. | passed 20 times | checker |
| `TestAnInterruptedImportKeepsTheOldManifestAndWhatItHashed` | **Restored.** It again counts the new items. | passed 20 times | checker |
| `FuzzAnyListingQueryGetsXML` | **Tightened.** The old form was wrong, since the gateway keeps bytes that are not UTF-8 on purpose. Now only characters that XML forbids are replaced, and none under `encoding-type=url`. | passed 132,000 inputs | checker |
| `TestPlaceBesideAMoveToTheSameProviderStillAddsACopy` | **Tightened.** The old count of one copy by `place` fails, since the move now makes both. The two commands must now make exactly two between them. | old form failed, new passed, 20 times each | checker |
| "the others are silent" in `TestStaleAndLyingServersCostOnlyTime` | **Known bug:** `TestKnownBugOneAnswerAmongSilentAuditorsTakesOverTwoSeconds`. It takes 10.4 s. Accepting the one answer within 2 s would give a stale verdict in the case "the clock and the honest are slow". | run | checker |
| `TestKnownBugABackupBringsBackANameThatAnEarlierReleaseDropped`, `TestKnownBugAFolderOfVersion2ThatBecomesALinkKeepsItsOldFiles` | **Restored as known bugs,** and now classed as harm. Both showed. `c098253e` has since narrowed them, and renamed the second. | run | checker |
| `TestKnownBugClientsOfTheFirstReleaseCannotReadTablesOfRules3` | **Restored as a known bug.** Rules 3 are released, so it stays. | run | checker |
| `TestKnownBugAnUploadThatNamesNoChangeIsFreedByADropThatTheDaemonHadNotSeen` | The bug is fixed. `TestAnUploadAfterTheReleaseKeepsACopyWhileItsChangeIsUnsent` has the same input, and demands that the copy is kept. | replacement passed | checker |
| `TestKnownBugASoundProviderWhoseNameHasOnlyIPv6Fails`, `TestKnownBugUnknownRulesThatAreDueHoldUpTheirCallOff` | Both bugs are listed again, and show. | run | fixer, checker |
| `TestKnownBugARecordIsLostIfItsAuditorsAreCutOffForOver34Epochs` | It is listed again. | only its presence was checked | fixer, checker |
| twelve known-bug tests that had become tests of limits | Ten are known bugs again, and no `TestLimit` is left. Fixers report the fast clock's batch fixed, and the flood of short reads but for `TestKnownBugAFloodFromManyAddressesFillsTheUplink`. | only names were compared | fixers, checker |
| `TestALostPackHoldsBackNoNamesOfTheOthers`, `TestADamagedLineOfAnOldManifestIsLeftOutIfTheMeshHasItSound` | Fixed, but for `TestKnownBugADamagedLineThatOnlyAnOldManifestHasBecomesAName`. | run | fixer, checker |
| `TestSteadyJobsOnANarrowLineCostAnHonestProviderNoPay`, `TestACheatWhoseLineSteadyJobsSwampIsBarred`, `TestSteadyJobsWhoseInputsAlwaysDripAreHeld` | The fixed orders hide no failure: with real runners, pay waits at most 18 epochs of the 24 allowed. The fixed orders stay, since their failures can be repeated. The split into four tests changed no input or limit. | old form passed all 342 runs | both checkers |
| those three and `TestStallingEachAuditorOnceSparesNoJobItsSample`, against `rota_test.go` | Their conditions are as strict or stricter. The modelled line is easier, since fetches now resume and pass between auditors. The old model used an interface that is gone. | read; the fourth passed | checker |
| the mirror's step of `TestAClientsCommandsAgainstARunningMesh` | **Restored.** It again demands that `verdict --wait` succeeds, after the one verdict that the compiler can make thin. | passed | second checker |
| `TestAnEditWhoseNamesReachNoProviderExitsWith3UntilPlaceStoresThem` | Not restored: the old form races with the verdict that fails the stopped providers. The assertions are the same. | old form passed | both checkers |
| `TestADaemonReportsItsTroubleShowsItsPayAndFreesItsSpace` | The old form was wrong: an offer is in bytes, not files. The new one also counts tree files. | read | checker |
| `FuzzFrames` | The old form was wrong: channels have their own limit. The lanes' limit is unchanged. | seeds passed | checker |
| `TestNoOrderOfPrunesUploadsAndCrashesDeletesTheLastCopy` | The old form raced, and no assertion changed. The other prune tests stay out under Wine, as at `1cde446b`. There none fails an assertion, and all fail to delete their mapped files afterwards. | under Wine it passed twice, and time ran out in a third run | both checkers |
| `TestStorage`, `TestRestore` | Both work. They ask for three copies and a release, which are no longer defaults. CI does not run them. | passed at the small size | checker |
| `TestALongPlaceLocksNobodyOutAndUndoesNothing` | The old form demanded two copies where both commands asked for one. The new one counts the other command's copies exactly. | old form failed 20 times | checker |
| `TestNoPartOfUnreadNamesIsDropped` | The old total leaves out two items that the names now take. The new one allows exactly the files and the names' items. | old form failed 20 times | checker |
| the rest of `items_test.go`, `repair_test.go`, `goal_test.go` and `store_names_test.go` | Against `840c2e0`, other conditions differ by renaming, or by exact counts that follow the new planner. Five tests are gone by name, and have successors. Those had lost the case of `repair`, now **restored** as `TestRepairRestsNoItemOnAnEmptiedProviderWhileOthersHaveRoom`. | conditions read; successors passed | both checkers |
| tests changed by the splits of the command, provider and auditor packages | No test is gone, and the changed conditions differ only by renaming. Setup code was not compared. | conditions read | checker |
| the auditor's `pending_test.go` and `readiness_test.go` | Apart from the call-off above, the lost cases tested guesses at a peer's release, which were deleted. Not restored. | read | checker |
| `rot_test.go`, `swapped_test.go`, `blame_test.go` | **Restored:** disks with no stamps that are swapped, or each move up a place, admit nothing. **Less is asked:** an unreadable block, or a file deleted from such a disk, is unavailable and not lost. With a broken resolver a read does not count, where it once passed at the last address. The old forms tested deleted guesses, whose own known-bug tests showed wrong answers. | all three read; the restored cases passed | both checkers |
| `meshlab attacks --allow-limits` | **Still needs the flag,** as at `840c2e0`. Without it, two targets are missed, both on splitting a provider. The miss is listed as `TestKnownBugAProviderWithADeadTenthEarnsMostOfItsPayUnderManyNames`. | run with 99 liars, 10 epochs, 20 tries and no cases | both checkers |
| `TestInALargeLossRefusedCopiesAreMarkedInTime` | Fixed, but for `TestKnownBugInALargeLossUnderTheTightestCapRefusedCopiesAreMarkedLate`. The checker did not repeat the run with real processes. | passed | fixer, checker |
| `TestAFirstLossIsInTimeUnderTheTightestCap` | The genesis is no longer pinned. The fixer reports that about 4% of draws still miss a first loss. | passed | fixer, checker |
| `TestAFewRepairsAreInTimeAndNoLossIsTwoVerdictsLateUnderTheTightestCap` | The limit on late repairs fell from 14% to 3%, and 8 of 1,620 are late. Losses keep 4%. "None is late" stays as two known-bug tests. | passed | fixer, checker |
| `TestAMeshJudgesRightlyOneCalmEpochAfterAnOverload` | The fixer put back the seed that once broke recovery. | passed | fixer, checker |
| the long outage in `e2e/archive` | The fixer removed the skip of the last verdict. | only `TestAuditorsThatWaitServeTheirLastVerdictAndDenyNoLaterOne` was run; it passed | fixer, checker |
| `TestOneLiarOverloadsAVeryThinProviderOnlyOnce`; trials' tests of a return, of a home's gap and of a burst of false alarms | In the fixer's change every failed challenge counts, a return gets 7 s in place of 61, and the allowances for a home's gap are gone. | parts of the change were read before it was merged | fixer, checker |
| the history checker's `deadIn` | It covers generated runs by the scenario's script, which does not depend on the mesh. | with 31 auditors its two rules held in 55 cases | both checkers |
| the history checker's rule on late returns | **Bounded,** by `dead-are-not-paid` and now [`droppers-are-not-spared`](../decisions/checking-late-returns.md). Who is cut off or on a small side is still decided as the mesh does. | it held in real runs, and caught a planted bug | second checker |
| a tester's rule on releases that nobody asked for | It is not in this repository. The version that testers now keep excuses too few copies only by a `release` of that item which was under way, and by no `move` or `leave`. **The eased version was not found.** | read | second checker |
| the channel flood, in `peer/flood_test.go` | **Restored.** It had stopped once the budget was spent. It again sends the whole flood, which must stay unread on a live connection. | passed | second checker |
| the reverse proxy, in `pace` | It had gained a challenge and a second's wait before the reads. **Restored** for a proxy that adds a header. Otherwise a **known bug,** of 19.7 s: `TestKnownBugTheFirstReadsThroughAProxyThatAddsNoHeaderFillTheUplink`. No fix was tried. | run | second checker |
| `TestWhichTransfersNeedAValve` | Its cases are the same, once an auditor has answered. The time before that is the known bug above. | passed | second checker |
| the bulletin that only a liar has | **Restored** for a liar that is asked alone. With a long list and a proof it is a **known bug:** `TestKnownBugAProofFromALiarAloneHidesTheHonestBulletin`. No fix was tried. | run | second checker |
| the order of holders | Its tests had turned races off. **Restored** through the real `Get`, as `TestRacesChangeNoOrderOfHolders`. | passed | second checker |
| the gateway that cannot record | **Restored** through the gateway, as `TestAGatewayThatCanWriteNothingUsesNoVerdictThatARestartWouldForget`. The old form's slow clock shows a **known bug** of daemons: `TestKnownBugAServerThatCanWriteNothingGoesBackUnderASlowClock`. No fix was tried. | run | second checker |
| the router's old address | **Restored** through `Renew`, as `TestARenewalEndsTheForwardingToAnOldAddress`. | passed | second checker |
| `TestReportedDamageInAProvidersOnlyCopyIsMarked` | **Restored:** the control with five copies, and that the other providers pass. | passed | second checker |
| the pool that calls itself NTFS | The old form gave only that name, which a plain disk has too. Its control is in `pool_test.go`, and what sizes cannot tell is a known bug. No test asks a real Windows pool. | read | second checker |
| the restarted auditor with no saved findings | **Restored as a known bug:** `TestKnownBugAnAuditorWithNoRecordsFindsAFlakyProviderTooLate`. It takes 95 s, and is given 30. No fix was tried. | run | second checker |
| the rigs `prober` and `caseAuditor` | **Tightened.** A silent copy confirms no admission, but in one test that asks for that. An address that answers still stands by its word: with plain reads, three tests fail. | the tests with admissions passed | second checker |
| the history checker on retired rows | **Tightened.** `scores-move-slowly` had skipped them, and now allows only the usual step or a new start. A retired row that is paid must pass by the inputs. | doctored records break both; no real run has a retired row | second checker |
| the history checker on held job pay | **Tightened.** With no jobs in that epoch, the provider's jobs must also have been stopped. Rules 6 take earlier pay back, so the old rule cannot return. | a doctored record breaks it | second checker |
| `TestATrackerLearnsEachVerdictInTimeWithFewRequests` | **Not restored:** it allows 319 requests in place of 27. A daemon that must find the only honest auditor has to ask all, which is [a fix's cost](../bugs/clients/paused-daemon-follows-retired-keys.md). Other requests and the delay keep their limits. | passed, with 308.5 in a calm mesh | second checker |
| the simulated year's estimate | The old form demands 200 losses, and quick repair leaves about 41. Over eight new seeds its scenario expects 331 and counts 336. The new forms keep its 20% and its 200. | passed | second checker |
| the three gateway tests of `136dd5f1` | As strict. One has a constant's value in its place, and one takes the file's date from the disk. `HEAD` no longer starts a download over, which another test demands. | read; the two unit tests passed | second checker |
| the first checker's edits, in `1cf38c3a` | Each adds a condition or a known bug, and removes none. | read | second checker |
| `TestADaemonThatMovedBackAsksForItsAddress` | It now asks only once the reception has tried the listed address. The old form let a forgotten daemon take a running one's address. | passed | second checker |
| `model/check.sh` | As strict. It fails if the first, a middle or the last of its parallel searches does. | run with a stand-in for Spin | second checker |
| `knownbugs/page_test.go`, `e2e/daemon/program_test.go` | The first also compares the README. The second's code only moved. | read | second checker |
| `e2e/upgrade/upgrade_test.go` | It adds a release, and keeps every assertion. It now runs `archive vouch`, the upgrade step, but only if the last verdict is over two epochs overdue. | read | second checker |
| `TestKnownBugTheDaemonWritesStateToAnotherDiskUnderItsDriveLetter` | It became `TestTheDaemonWritesNothingToAnotherDiskUnderItsDriveLetter`. That has the same steps, and wants the other disk empty two verdicts later. | read | second checker |
| `TestRestoreChangesNothingThroughAHardLink` | **Restored** for a file of mode 0400, with `--overwrite`. Without that, `restore` now rightly refuses to open it to more users. | old form failed, new passed | second checker |
| `TestAnAssignmentEndsWithItsTimeOrItsSignersAuthority` | It cancels the expired fetch, whose bytes are now kept for another try. `TestAnExpiredAssignmentThatNobodyCancelsLeavesNoBytesInTheEnd` **restores** that they go by themselves. | old form failed, new passed | second checker |
| `TestDamageIsAdmittedAcrossRestartsUntilItIsMendedOrReleased`, `TestRepairPiecesAnItemTogetherFromCopiesThatAreAllDamaged` | The old forms were wrong. They wanted damage forgotten while its file stays, and a copy that was found damaged left unreplaced. | old forms failed | second checker |
| `TestTheLargestBatchesAreHeldInFiles`, and the tests of mapped batches | **Less is asked:** first versions now stay in memory, which is [a fix's cost](../bugs/auditors/mapped-file-sigbus.md). The successors bound the other versions, and demand that a lost page is no crash. | read | second checker |
| the model of `f` liars and a noticed old disk | **Less is searched:** one round, since the fixer's search of two did not finish. The old form only expected a violation. A liar's own report stays a known bug. | read | second checker |
| tests of a cancelled leave, a job too slow for auditors, a rate of trials, a reader of pieces, and a deleted folder of duplicates | The old forms demanded the bugs themselves. The new ones demand the opposite, and keep the other conditions. | read | second checker |
| `TestNoCopyIsGivenUpWhileAFoldersNumberCannotBeRead` | It wants four holders in place of three, and now also that none is released. | read | second checker |
| `TestALateRecordCountsIfItWasDueBeforeItsClientWasRemoved` | **Less is asked:** two auditors carry the record, since one alone may have backdated it. | read | second checker |
| `TestADaemonWritesNothingToADiskInItsStoresPlace`, `TestAServerThatCannotRecordRemembersAnAnnouncedRoster` | A step now gives, or may give, `ErrMayGoBack`. The conditions that they are named for are the same. | read | second checker |
| known-bug tests that became ordinary with another setup: rival chains, a record far ahead, two chains, two slow clocks, a paused and a killed `place`, a leaver's row | Each setup adds what the fix goes by, or tests the layer that has the fix. A late seal and a `place` killed in another folder stay known bugs. | read | second checker |
| `FuzzStandingMatchesBruteForce`, and the history checker's copy of the rule on late returns | Both follow a stricter rule: one second failure ends the excuse. | read | second checker |
| the history checker's `loss-costs-once` | The old form was wrong. A provider with no copy left may keep its last failure, but only unchanged and unchallenged. | read before it was merged | second checker |
| the laboratory's archive commands | A waiting move no longer delays later commands, and no scenario or limit changed. | read before they were merged | second checker |
| `loss-costs-once`, as merged | It allows one more kind of row, which charges nothing new. In a record with only a sample of the items, one lost copy is taken for all. The row must still be unchallenged and unchanged. | its seven doctored records passed | third checker |
| the laboratory's archive commands, as merged | As strict in rules and limits, and commands now meet their faults. `machines.yaml` passes because a later `submit` gives the archive's word. Its old failure showed [a real wait](../bugs/tests/move-held-up-the-scenario.md), which has no known-bug test. | its unit test passed; no scenario was run | third checker |
| every other test function and helper that changed from `1cde446b` to `30e5cbb5` | They are as strict, or follow a documented change of behaviour, or are known bugs that a fix has narrowed. | their changed lines were read, and not run | second checker |
| the second checker's edits, in `096998cd`, `66bc12e0`, `095cd9f1`, `4835cbc1` and `1af7d47a` | Each adds a condition, a case or a known bug, and removes none. One was loose: see the next row. | read | fourth checker |
| `TestAGatewayThatCanWriteNothingUsesNoVerdictThatARestartWouldForget` | **Tightened.** Any error had made it pass. The gateway must now refuse because it cannot record. | passed 5 times | fourth checker |
| the explorer's earnings, in `daemon.test.ts` | While the daemon shows held pay, the explorer must now equal a fresh `rewards`. That had replaced the bound by the daemon's own percentages, which is **restored** beside it. At `e5a94c93` the two had to be equal, which is wrong once held pay is settled. | passed; whether pay was held in that run is not known | fourth checker |
| `TestFiveHundredEpochsLeaveMemoryAndDiskFlat` | The old form [took a stall for a leak](../bugs/tests/soak-test-stall.md). Files and bytes now go by lower quartiles, with the same allowance, so a steady leak fails as before. Memory is compared as before. | read | fourth checker |
| the history checker's `few-harm-nobody` | The old form [rejected a right row](../bugs/tests/checker-rejects-unheard-leaver.md). It allows one more kind, a retired leaver's. **Less is asked** if the record lacks that catalog: the row's "retired" is then believed. | its seven doctored records passed | fourth checker |
| the farm's log of misses | Stricter. A reader that left is excused only by a stall that the farm recorded. The test's old case now has such a stall, and demands the opposite without one. | passed | fourth checker |
| `TestADropKeepsAnItemThatAnUnmarkedInventoryMayHaveListed` | It demands the opposite of its known-bug test, and more, but **with another setup.** The old one imported with this release and then imitated an old inventory. The fix does not cover that order, which takes a downgrade. | passed | fourth checker |
| `TestABackupMendsOlderSnapshots`, `TestABackupKeepsADropFromAJoinedHistory`, `TestAnItemWithAFullListOfHoldersIsRepaired` | Each has the setup and checks of its known-bug test, and demands the opposite outcome. A list full of absent holders stays a known bug. | passed | fourth checker |
| `TestAFoundersVerdictIsTiedThroughVerdictsThatHaveExpired` | **Less is asked:** it was deleted when [its fix was undone](../bugs/auditors/expiry-breaks-the-chain.md). The known-bug test asks only the rule for vouching, with no client and no expiry. | read | fourth checker |
| every other test and rig that changed from `fa78b264` to `c0df42d6` | They add cases or conditions, or only move code. | their changed lines were read, and not run | fourth checker |

## Under rules 7

A fifth checker, also a model that wrote neither form, went through the rows above that still asked less. Nobody has reviewed its two edits, which only ask more.

| test | outcome | run or read |
|---|---|---|
| `TestAFoundersVerdictIsTiedThroughVerdictsThatHaveExpired` | **Restored** earlier, with a client and real expiry. | read |
| `TestALateRecordCountsIfItWasDueBeforeItsClientWasRemoved` | **Restored** for rules 7: one auditor carries the record. Rules 6 are released, and need two. | passed |
| the history checker's `few-harm-nobody` | **Restored.** A retired row is no longer believed if the record lacks its verdict's catalog. | three doctored records passed the old rule, and break the new one |
| `TestAnEditWhoseNamesReachNoProviderExitsWith3UntilPlaceStoresThem` | **Replaced** by `TestAnEditNeedsNoProviderToSurviveTheFolder`, which asks more: the names survive with every provider still down. The race is gone. | read |
| `rot_test.go`, `swapped_test.go`, `blame_test.go` | **Replaced** as far as the design allows. No daemon calls a copy lost now. `TestACopyWithAnUnreadableBlockIsStatedAndWithheld` and `TestEveryKindOfAbsenceIsStatedAndNoneIsCalledLost` demand that it is listed as not served. A read under a broken resolver still does not count. | read |
| the auditor's `pending_test.go` and `readiness_test.go` | **Nothing to restore.** The lost case was a known bug of the guess at a peer's release, which is deleted. | names compared |
| `TestADropKeepsAnItemThatAnUnmarkedInventoryMayHaveListed` | **Nothing to restore.** Its old order can no longer happen. This release imports nothing before the upgrade, and no earlier one opens the folder after it. | run by hand with all five releases |
| `TestATrackerLearnsEachVerdictInTimeWithFewRequests` | **Still asks less:** 319 requests in place of 27. The old limit would undo a fix. It keeps 27 for all but the one request to each auditor. | read |
| `TestTheLargestBatchesAreHeldInFiles` | **Still asks less:** first versions stay in memory, which is a fix's cost. | read |
| the model of `f` liars and a noticed old disk | **Still searches less.** Two rounds with seals found no violation in 144 million states, 20 minutes and 10 GB, and did not finish. Three rounds without seals are searched whole. | run |
