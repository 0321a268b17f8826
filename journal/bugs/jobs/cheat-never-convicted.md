# With one liar, a provider that signed only wrong results was not convicted

**Found by** an independent test with faulty auditors, by a model. The liar slandered one right result, and four epochs later began to claim a made-up job of the provider in each epoch.

**Cause.** A slanderer's claims are not re-run for 24 epochs, but it was doubted for only four. In between they held honest claims back. That wait was meant for losses, and was unbounded at a provider with a lost copy.

**Fix.** A claim that nobody will re-run holds nothing back. Any other unchecked claim of a wrong job does so for one slot.

**Cost.** None.

**Tests.** `TestAnUncheckedClaimOfAWrongJobHoldsASuspicionBackForOneSlotAtMost` and `TestLiarsThatTakeTurnsHoldAClaimBackForOneVerdict`.
