# A copy that was deleted during a move stayed unavailable

- **Found by** an independent test of the fixes to moves, by a model.
- **Showed:** a daemon without its key moved, and lacked three copies. One was marked unavailable, and stayed so though every later read was told that it is missing. Its repair waited for `--patience`.
- **Cause:** while a closed address is still tried, a refusal counts as silence. No auditor claimed or rechecked the loss of a listed copy, so only an admission made it lost. The same held for a hung disk that came back without a copy.
- **Fix:** an auditor that looks for the copy's repair and is refused tests it, and claims it again. Others recheck a claim that is later than the listing. Verdicts already counted such a claim, so no rule changes.
- **Silence refutes that claim.** If it confirmed, liars could claim every unavailable copy in every epoch without ever being doubted, and keep a provider's other claims waiting.
- **Cost:** one more test and round of votes for such a copy, within the budget for rechecks. The votes must fall in the claim's own epoch, or it is made again. A provider with no other copy has no control, so its copies stay unavailable, and are replaced after `--patience`.
- **Tests:** `TestALossDuringAMoveIsMarkedOnceTheMoveIsOver` and `TestLiarsNeitherMakeAnUnavailableCopyLostNorKeepItSo`.
