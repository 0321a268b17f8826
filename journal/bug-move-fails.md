# A provider that moved as the manual says could fail

- **Found by** independent tests of the verdicts and of the project's own notes, by models.
- **Showed:** one that moved from `/old` to `/new` on one server failed an epoch with bad data. So did one that moved in the epoch that the archive's command named, while a split delayed the verdict.
- **Cause:** a read turned to the other address only if the first took no connection. Auditors knew only adopted addresses.
- **Fix:** the newest address is asked first, and any failure or delay there turns the read to the former one. While verdicts are late, the newest change that is due counts too. A recheck that was drawn from an older version goes to the present address.
- **Rejected:** a second chance after every failure, as an earlier draft had. Where both addresses lead to one server, dropping 15% would look like 2%. A failure that follows a pass at the new address is therefore final, unless it is a refused connection or a missing item.
- **Cost:** up to one request at each address for a read, during a move. Dropping 15% then shows as about 13%.
- **Tests:** `TestAProviderThatMovesPassesWhateverItsOtherAddressDoes`, `TestAMoveGivesADroppedRequestNoSecondChance`, `TestAnAddressThatIsNotYetAdoptedIsTriedOnlyWhileVerdictsAreLate`.
