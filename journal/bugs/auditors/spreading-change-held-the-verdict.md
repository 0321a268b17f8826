# A change that was still spreading held the verdict for 10 s

**Found by** a [run with 300 auditors](../../runs/crowd-and-power-cut.md), in which a verdict took 16.7 s.

**How it showed.** A change reached some auditors just before cutoff, and the others just after. Offers came 11.7 s after cutoff.

**Cause.** Offers wait for the seats that have yet to seal while those could complete a quorum for a later change. That [protects adoption](slow-seal-freezes-adoption.md) from a quick liar beside a slow honest auditor.
With silent liars and honest seals that lack the change, the two cases look the same, and nothing ended the wait.

**Fix.** An auditor whose seal lacks a change that more than `f` seals name fetches it at once. It then signs its listing again with that change, which completes the quorum.
Offers also no longer wait for a proved forker, or for a seat whose seal is known to lack the change.

| option | |
|---|---|
| Wait only for a change that is older than the grace period, or only as long as its age. | Lost. A quick liar could then keep a change of the last seconds from the next verdict, which narrows a promise. |
| Name only changes that came before the draft. | Lost. It moves the same race 9 s earlier. |
| Stop waiting once more than `f` have prevoted. | Lost. A liar that shows its seal to one auditor could end the others' wait. |
| **Raise the seal.** | Chosen. No promise changes, and the change is adopted an epoch sooner. |

**Cost.** One more message to all from each auditor that raises, and three requests for the change every 0.25 s while it is missing. No format changes.

**What remains.** A change that takes over 10 s to fetch still costs the whole wait, if liars are silent and between a third and two-thirds of the auditors have it at cutoff.

**Tests.** `TestAChangeThatIsStillSpreadingDelaysTheVerdictOnlyUntilItArrives` and `TestAnAuditorThatHasOfferedStillRaisesItsSeal` fail without the fix. `TestLiarsAloneRaiseNoSeal` and `TestAForgedRaiseAdoptsNothing` guard it.
