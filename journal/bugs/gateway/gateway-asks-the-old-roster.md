# A gateway let the old roster confirm its last verdict

**Problem.** Two auditors of four were replaced. After the old roster's last verdict, a gateway was cut off with the two that had left and one that stayed.
The other three went on signing. The gateway gave 404 for a file published since, and 200 at `/readyz`.

**Cause.** The [check of an overdue verdict](gateway-stale-auditor.md) asked a quorum of the roster that had signed it. The next verdict is signed by the next roster, and quorums of the two need share nobody.

**Fix.** `Client.Confirmed` asks the next epoch's roster. The same split now gives 503.
Asking both rosters would add no safety, and would fail once the old auditors are switched off.

**Test.** `TestAuditorsThatHaveHandedOverCannotConfirmTheirLastVerdict`.
