# Reviewing stripes for ways to lose bytes

> Two faults that need no theft are fixed. With a stolen working key, the archive's own repair could be led to give up an item's only bytes in five ways, past `archive undo`. Those are fixed, and three more were fixed afterwards.

A model that wrote none of the stripes' code read each path that lets something go, from `3075900a` on. The tests have real daemons and catalogs in one process, and made-up verdicts. None ran on a mesh with auditors.

## Fixed

The cause of the first five is the same. An undo left what other keys had signed, and repair gives things up in answer to what the catalog says.

| what happened | what was lost | fix | test |
|---|---|---|---|
| A service key deletes the layout of an item that spans stripes. | Repair retired them all, since its check of the table passed over parts. | Each listed item of an old stripe's table must have been read through another settled layout. | `TestAStripeStaysWhateverAStolenKeyPutsInPlaceOfItsLayout` |
| It deletes any item's layout, and lists a false one or a false holder. | The check took either for proof. | The same. | that, and `TestNoTheftOfLayoutsMakesTheArchiveGiveUpAnItem` |
| A depositor's key lists a stripe that names the shards of another, before those are listed. | Retiring it dropped them. | A shard stays if another stripe names it, or if it has another size. | `TestAStripeTakesNoShardOfAnotherWithIt` |
| An operator's key drops an item, and another key's repair retires the stripe. | The undo listed the item with no layout, though daemons still had the shards. | The undo takes back that retirement too. | `TestAnUndoBringsBackTheStripesThatAnotherKeyRetiredAfterTheTheft` |
| A key stores items truly at the thief's providers, and repair gives up their copies or stripes. | The undo left them only there. | The same, and for the release of copies. | `TestAnUndoBringsBackWhatAnotherKeyGaveUpForAThiefsStripe` |
| A key lists an item whose ID begins as one that is later taken down. | `drop --now` found no stripe, and succeeded. | The start of the ID is enough. | `TestAMadeUpItemDoesNotHideATakedown` |
| No theft: `drop --now` of a path, and then a drop of a neighbour. | The two stripes tied. In 2 of 6 cases the new one was retired, and the withdrawn bytes stayed. | The one with fewer dead bytes wins. | `TestALaterDropDoesNotTakeBackAPurge` |
| No theft: a path is dropped whose converted item an early release's inventory may have listed. | The item went, since it had no holder. | A stripe counts as stored. | `TestADropKeepsSuchAnItemOnceItLiesOnlyInAStripe` |

Each test failed without its fix. The wider undo has a cost: it also lists again stripes and copies that were rightly given up since the theft began. Repair gives those up again, and needs `--trim` for a stripe that daemons have pruned.

## Open

The review left these three open. They have [since been fixed](../decisions/false-layouts.md).

- `place` takes a false layout for proof that a new file is stored. A false holder is found by the next verdict, but nothing tests a layout. Reading one random range through each layout that another folder has listed would find it.
- A false layout can hold up a takedown for good. The commands fail, so it is seen. Nothing deletes a layout that a read has shown to be false, and a fault in the reader would then delete true ones.
- A file with the bytes of a listed shard has one copy.

These were only read:

- `repair --trim` retires a stripe whose table cannot be read. If a thief has deleted a layout and released the shards, only an undo within a week of the trim saves that item.
- `drop --now` of a path leaves no mark. If a large neighbour is brought back while the old stripe waits, that can stay. Repeating the command until it exits with 0 finishes it.
- Stripes are compared by their spare shards alone, so a thief's 79-of-128 can replace 32-of-80.
- A stripe stays, with an error, if its table has a listed item that has only whole copies. After founding anew from an export that can happen with no theft. Converting the item ends it.

## What held

- 120 seeded histories of 24 steps, with drops, takedowns, returns, twins, items of several stripes, crashes and dark providers, lost nothing and kept no withdrawn byte. The suite runs eight: `TestNoHistoryOfReturnsAndTwinsLosesAnItemOrKeepsWithdrawnBytes`.
- A shard that is imported and coded keeps its holder. That is only because it passes for data served in place, so it now has a test.
- By reading, nothing else was found in rebuilding, leaving, capacity, convictions, `release`, pruning, export, recovery, publishing or the names' packs. Borrowers were only reasoned about: a settled 32-of-80 is lost to them only if 41 of its holders borrow.

## Do the tests notice a missing protection?

Each row removed one protection from a copy of the code. A test in bold draws its cases from seeds; the others have fixed cases.

| invariant | removed | fails |
|---|---|---|
| 1. Any K shards give every byte, with fixed IDs | right decoding; the Cauchy matrix | **`TestAnyKShardsGiveEveryByteAndEveryOtherShard`**; `TestFixedVectors` |
| 2. No unverified byte is given out | the check against the item's ID | **`TestNoWrongByteIsGivenOut`** |
| 3. A placed item always has copies or a stripe that was read back | the result of the read-back | `TestAStripeThatCannotBeReadBackIsNotListed` |
| | the proof before a release | **`TestNoTheftOfLayoutsMakesTheArchiveGiveUpAnItem`**, `TestCopiesStayForAStripeThatIsNotWhatTheCatalogSays` |
| 4. One test, at signing, by the newest verdict | the test at signing | `TestCopiesGoOnlyOnceTheirStripesPassTheTestAtSigning` |
| | both checks of a bulletin's suspension | `TestOnlyTheNewestVerdictSettlesAStripe` |
| | the threshold for releasing shards | **`TestAStripeSparesNoShardThatItNeeds`** |
| 5. Nothing is pruned on the catalog's word | the daemon's read; its count of shards | `TestAWholeCopyGoesOnlyIfAStripeThatPassesHasJustGivenItsItem` |
| 6. No two shards share a home or an ID | homes in the choice; the spread | **`TestNoHomeGetsTwoShardsOfAStripe`**; `TestShardsAreSpreadOverNetworksRelaysSleepersAndNewcomers` |
| | homes at signing, in packing; in rebuilding | `TestHoldersAreTestedAgainAtSigning`; `TestSigningGoesByTheNewestCatalogAndVerdict` |
| | the index in a shard's header | `TestFixedVectors` |
| 7. A rebuild changes only holders | the check of a rebuilt shard's ID; the ban on changing a record | `TestWrongBytesAreNeverEncodedOrRebuiltInSilence`; `TestAWorkingKeyNeedsRightsToTakeStripesAndLayoutsAway` |
| 8. A damaged shard's sound rows count | the use of its other rows | **`TestADamagedShardsSoundRowsCount`** |
| 9. No night or dark day starts a rebuild | the wait of 72 epochs | **`TestNoNightAndNoDarkDayStartsARebuild`** |
| 10. Every layout is recovered | layouts in an inventory | **`TestAnArchiveThatStartsAgainFromAnExportHasEveryLayout`** |
| 11. A takedown leaves no listed bytes | repacking for a takedown | **`TestNoHistoryLosesAnItemOrKeepsATakedown`** |
| | the check for a drop during the upload | `TestAnItemThatIsTakenDownDuringItsUploadIsInNoListedShard` |

So invariants 5 and 7 have no seeded test that fails, and neither have the read-back and the test at signing. The seeded histories with crashes missed those two, since their uploads are sound and their verdicts never change during a read.

Two invariants are not as first stated. The same items give a retired stripe's ID again. And a retired stripe's shards are pruned on the archive's word, after a week.
Recovery from the key has a seeded test, but no code of its own to remove. That an old client gives an error, and never "absent", has no test for stripes: it cannot read the charter at all.

### The check repeated

Another tester, who wrote none of the stripes' code either, repeated this at `dcae3c9b` with other removals. Invariants 4 and 5 had seeded tests by then.
The read-back, the check of a rebuilt shard's ID and invariant 12 had only fixed cases, so the three tests marked † were added. **Each invariant now has a seeded test that fails without its protection.**

| invariant | removed or broken | the seeded test that fails |
|---|---|---|
| 1 | one bit of decoding | `TestAnyKShardsGiveEveryByteAndEveryOtherShard` |
| 2 | the check against the item's ID | `TestNoWrongByteIsGivenOut` |
| 3 | the result of the read-back | `TestNoStripeIsListedWithParityThatWasNotReadBack` † |
| | the proof before a release | `TestNoTheftOfLayoutsMakesTheArchiveGiveUpAnItem` |
| 4 | the test at signing; its count of audited shards; its count of verified ones | `TestNothingGoesUnlessItsNewStripeIsSettledAtTheMomentOfSigning`, for each |
| 5 | the result of the daemon's read | `TestNoCopyIsPrunedOnTheCatalogsWord` |
| 6 | homes in the choice | `TestNoHomeGetsTwoShardsOfAStripe` |
| 7 | the check of a rebuilt shard's ID | `TestNoShardIsRebuiltUnderItsIDFromAWrongByte` † |
| 8 | the use of a damaged shard's other rows | `TestADamagedShardsSoundRowsCount` |
| 9 | the wait of 72 epochs | `TestNoNightAndNoDarkDayStartsARebuild` |
| 10 | layouts in an inventory | `TestAnArchiveThatStartsAgainFromAnExportHasEveryLayout` |
| | the archive's reading through layouts | that, and `TestTheKeyAndTheGenesisRecoverEveryLayout` |
| 11 | repacking for an item that was dropped by its ID | `TestNoHistoryLosesAnItemOrKeepsATakedown` |
| 12. No private bytes or hashes leave the archive | encryption of a file's start | `TestNoHistoryLetsAPrivateFilesBytesHashOrNameLeaveTheArchive` † |

Three parts still rest on fixed cases: the shards' IDs in 1, which are fixed vectors by nature; the spread over networks and relays in 6; and the ban on changing a stripe's record in 7. The old client's error in 10 has no test. Tried once, all five earlier releases refused a new mesh's genesis, with exit code 1.
