# A forgotten daemon could still get intact copies marked lost

**Found by** the project's own list of limits, and then shown by a test in virtual time.

**How it showed.** A daemon that was left running after a move admits copies that the new machine holds. They were marked lost if the one auditor that carried the admission lied, or if the four copies that it tested were really lost.

**Cause.** One auditor's sample stood for the listed address's word.

**Fix.** The reads that test an admission name it in a header, and a daemon disowns one that it has not made. A released daemon ignores the header, and answers for the copy as before.
Under rules 6 every auditor makes one such read, and the admission counts only if more than `f` report that the address confirmed it. Withdrawals had the same fault, and follow the same rule.

| option not taken | why |
|---|---|
| Have `f + 1` auditors carry each admission | It takes 100 times the bytes on a roster of 300. |
| Count an admission unless auditors object | A liar would carry it in the last slot. |
| Test all 128 copies | Every auditor would have to, which the cap on load rules out. |
| A new field in the batch | Released clients open input sets. Confirmations are unsigned entries in the list of admissions, which earlier rules ignore. |

Two drafts would have let a provider keep missing copies unasked and paid for. In one, an unconfirmed admission stopped the draws each time that it was heard. In the other, only a liar's forked batch carried a confirmed one. `TestAdmissionsThatNeverCountHideALossForOneVerdictAtMost` covers both.

An independent test of the fix, by a model, found it void behind relays: the daemon dropped all headers of a read whose tries it shares. That header now passes, and is part of what makes tries the same.
`TestASharedReadNamesItsAdmissionAndSpoilsNoTryThatNamesNone` shows it.

**Cost.** Each admission takes up to one read and 32 bytes from each auditor. One that is handed over in an epoch's last slot counts a verdict later, and so may many at a provider with one run, which has room for two such reads a slot.
One whose daemon stops or restarts before it is confirmed counts only once it is made again. A provider that owns up only in a last slot is paid for those copies for one more epoch.
`client.Admit` no longer speaks for a provider whose daemon owns up by itself.

**What is left.** Where the listed daemon has no key or is of an earlier release, a confirmation is still a sample. So it is if one of its relays lies, since letting one relay disown an admission would let it block true ones.

**Tests.** `TestADaemonDisownsAnAdmissionThatItHasNotMade`, `TestOneLiarCannotCarryAnOldDaemonsAdmissionOfIntactCopies`, `TestAnAdmissionCountsOnlyIfMoreThanFAuditorsConfirmIt`.
