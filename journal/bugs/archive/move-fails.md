# A provider that moved as the manual says could fail

- **Found by** independent tests of the verdicts and of the project's own notes, by models.
- **Showed:** one that moved from `/old` to `/new` on one server failed an epoch with bad data. So did one that moved in the epoch that the archive's command named, while a split delayed the verdict.
- **Cause:** a read turned to the other address only if the first took no connection. Auditors knew only adopted addresses.
- **Fix:** the newest address is asked first, and any failure or delay there turns the read to the former one. While verdicts are late, the newest change that is due counts too. A recheck that was drawn from an older version goes to the present address.
- **Rejected:** a second chance after every failure, as an earlier draft had. Where both addresses lead to one server, dropping 15% would look like 2%. A failure that follows a pass at the new address is therefore final, unless it is a refused connection or a missing item.
- **The fix broke two things,** which its tester found. Every answer slower than 250 ms was asked for at the old address too, so a provider that was 80% busy got three times its connections, and failed. And a bucket that was still filling failed by its 403 for what it lacked. After a pass, the old address is now read early only if the new one has taken no connection, and a 403 turns to it as a 404 does (`TestAMoveDoesNotDoubleTheLoadOfASlowProvider`, `TestACopyMayReachTheNewAddressAfterOthers`).
- **A lead of that tester** proved true. With one address down and the other only partly filled, intact copies gave bad data, and could be marked lost. A copy is now bad only if every address says so (`TestAMovingProvidersCopyIsBadOnlyIfNoAddressMayHaveIt`). The provider fails those reads either way. But a real loss that is confirmed while a closed address is still tried is marked unavailable [until the move is over](loss-in-move-stays-unavailable.md).
- **Cost:** up to one request at each address for a read, until one passes at the new address. Dropping 15% then shows as about 13%.
- **Tests:** `TestAProviderThatMovesPassesWhateverItsOtherAddressDoes`, `TestAMoveGivesADroppedRequestNoSecondChance`, `TestAnAddressThatIsNotYetAdoptedIsTriedOnlyWhileVerdictsAreLate`.
