# Checking the tests that were replaced for rules 7

Rules 7 removed several guesses, and with them the tests that pinned those. Such a test may be replaced by one as strict about the promise. No fault test may have its limits, timing, workload or seed eased.
The checker is a model that wrote neither form of any of these tests. This follows [an earlier check](eased-tests.md).

## Method

A script compared every function in the tests, `e2e`, `history` and `internal/lab` between `581b1067` and `9f8c3273`, wherever it had moved. It found 217 tests that were deleted or renamed, and 360 functions or declarations that changed.
The checker read the changed lines of the 360, up to about 200 characters of each, and compared both sets with the lists that their authors had kept. It also read the changes to the scenarios, the Makefile and the script that runs the unit tests.

## Tests that asked less

| test | what it no longer asked | outcome |
|---|---|---|
| 17 scenarios that named no grace, among them `bad-day.yaml` and `full-faults.yaml` | The default grace rose from 6 to 10 s, so their auditors had 4 s more before cutoff. | Each now names 6 s. They were not run again for this. |
| `payForAnOutage`, in `challenge/audit` | Its limit of 2.1 epochs now counts seen slots only, and nothing bounded those. By the clock, the provider gets 2.14 epochs after a short split, for the 2.3 that it served. | It now also demands 2.8 seen epochs of 3. The 2.14 follows from spreading unseen slots, and stays. |
| `TestPromise6TheTimeForCopyingCountsFromWhenAChangeTakesForce`, `TestARestartedAuditorDrawsNoCopyThatWasLostAndReleased`, `TestABatchThatNoVerdictWillReadStopsNoDraw` | They were pinned to rules 6 because they use an admission, though their promises still hold. | Each has a form for rules 7. One of those found a bug: a skipped copy was drawn again once it was released. |
| `TestAFileIsHashedAgainUntilItHasSettled` (not listed) | It took its expectation from the product's own flag. | It asks the file system. |
| the seeded model of imports | Every import assumed deletions, so no seed ran the default. | Its replacement imports with the defaults first. |
| `FuzzRecords`, in `archive/settings` (not listed) | It ignored an error from `Read`. | The old form must read again. |
| `e2e/upgrade` (not listed) | It ignored every error that a released program logged. | It allows only the error about the new charter. |

The checker read each of these mends.

## Changes that were run in their old form

| change | run | result |
|---|---|---|
| The simulations that take the default grace also got 10 s. | `lab/auditsim`, `challenge/audit`, `challenge/rerun` and `agree/replica`, once, with the default put back to 6 s | All passed, but for the test of the new default itself. |
| Two faults in `TestAnOutageBesideTheAuditorsTroubleIsNotPaid` moved: a power cut ends at slot 3.05 and not 3.1 (not listed), and a split lasts from 8 to 10 and not from 8.05 to 9.9. | the old times, once | Pay was 0.897 and 0 of a sound provider's, within the limits of 0.91 and 0. With the old split the failure is undisputed, which the new test would not cover. |
| The model of imports has 12 histories of 30 steps, where the old one had 16 of 16. | 40 seeds of each of its two tests | passed |
| A reproduction of an outage during a repair lost its trigger, since `repair` no longer releases a copy that a daemon lacks. | on a real mesh, with such releases made by hand | The provider failed all three epochs, and earned nothing for them. |

## Tests that ask less by design

Each follows from a change of design. Where one leaves a gap, its line says so.

- A marked auditor that makes up a bare quorum waits for a peer or a person. The test demands that it says so, and then ends the epoch.
- The service gives no word under a clock that the providers do not confirm. It used to give one with its old time.
- A disputed failure earns what it served, so `TestPromise4BadProvidersFail` bounds that share. An undisputed one still earns nothing. A leaver that returns late keeps 88% in its test, for the reads that it served.
- A copy that a daemon lacks is unavailable, not lost, so tests of repair pass `--patience 1`. A daemon that does not follow the mesh fails for an only copy that it lacks, and votes no longer mark that copy.
- One auditor is enough to carry a removed client's record for two epochs, and no number is enough after that.
- A corrected file is read from a new edition. The gateway's tests of replaced files are gone, and a seeded test demands that no path ever names two contents.
- A zip member in PPMd passes the search for keys unread. It used to be refused.
- Two histories of names are never joined, and lost names are not given up, so the tests of both are gone.
- The archive does not edit a mesh under older rules, so four end-to-end tests lost their variants for rules 2 and 3. Nothing tests any more that an older auditor's `status` warns of scheduled rules.
- Two holders with one store ID count once, so the test of pruning a shared folder now reaches that state by force. It first demands that a plain move is refused.
- A daemon gives no answer to a challenge of an absent item, so the storage tests demand that exact error, and bad data for a whole read. A stock server must still give bad data.
- `TestAcceptingOneDisksLossLeavesAnotherAlone` now needs links to folders, and so is skipped under Wine. Only its part on hashed disks runs there.
- The history checker lets a large loss begin with one confirmed loss. It then demands eight different copies that the provider really refused, so liars still cannot begin one. No doctored record tests that rule.

## Not done

- For about 20 of the deleted tests, the checker read both forms side by side: those of marked auditors, unrecorded verdicts, pay, held jobs, statements, keys, editions and mixed releases.
  For the others it compared only names and the authors' reasons. That covers most tests of private zones, raised rules, disks' identities, lost packs and the gateway's table of downloads.
- It did not check that the replacements fail without their fixes, and ran none but those above.
- Of the reproductions on real programs that were mended for the new design, it read the changes to about 30, and ran one.
- It did not read the tests in `web`, apart from the explorer's test of pay, or anything after `9f8c3273`.
