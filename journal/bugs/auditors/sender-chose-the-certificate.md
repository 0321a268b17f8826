# A restored auditor guessed which certificate its peer needed

**Problem.** After [five fixes](../auditing/certificates-lost-across-a-handover.md), restored auditors still signed a final epoch again in three ways. In each, one auditor with verdict 1 had verified later heads, and the others had recent backups.
Each was shown on real processes, and passed with its trigger left out.

| case | what went wrong | second root before | after |
|---|---|---|---|
| It has heads 3, 4 and 5. The peers have verdict 3, and fetch verdict 4 after it has died. | It sent only head 4 on the peer port. | 2 of 2 runs | 0 of 2 |
| Its walk verifies two handovers, and fails at the last charter. | It kept only the first handover. | on both ports | on neither |
| Retired keys certify later epochs. | It sent only the latest forgery. | on both ports | on neither |

**Cause.** Every stage chose among certificates: the walk, the sender on each port, and the receiver, which checked one from each peer.
No stage can know which one will matter. That depends on the verdicts that the receiver fetches later.

**The invariant.** Once an auditor has heard from a peer, it has no seat up to any head that the peer had verified and that its own last verdict lets it check, now or after it fetches more verdicts.

**The rule.** Keep every verified certificate, send them all, and check them again at each new verdict.

- `Follower.FollowPart` returns the handovers that a failed walk has verified.
- Both ports send `Machine.Proofs`. On the peer port each certificate takes a report of its own, so no format changes.
- The receiver keeps ten from each peer, and checks at most ten new ones every 30 s. A fixed number of tries would let forgeries that an honest peer passes on use them up.

**More than fit.** A header has room for eight, and retired keys can forge any number. Two facts bound the harm.
One certificate for each epoch and roster proves as much as many, so only one is kept.
And an auditor takes part without others' word only while its verdict is recent, so it lacks at most the last two epochs that have ended. Those go first.
The sender's clock decides only that order, and only when it has more than eight.

| option not built | why |
|---|---|
| Send the latest of each roster | A forgery would hide its roster's true handover, which a peer just before the handover needs. |
| Drop a certificate that is later than its roster's handover | The handover may be the forgery. |
| Let the receiver name the rosters that it can check | This is exact, but needs a new message, and the signers' charter in the log's record. |

**Cost, calculated** at 1.5 ms a check. An auditor that has taken part in a verdict since its start checks none. Until then, 99 liars can cost it 1.5 s every 30 s, and as much at each new verdict. It was 0.15 s for each verdict.

**Left.**

- Retired keys can hand over to many rosters of their own, and six such heads crowd out the true one: `TestKnownBugManyForgedRostersCrowdOutATrueHead`. It was shown only in that test. The last option above would cure it.
- An auditor passes on only what it has verified. When the mirror of the second case served no charter at all, it could verify only the first handover, and its real peers signed two epochs again. They could have checked the later heads, but had no server that sent them.
- An auditor does not pass on handovers from before its own last verdict. A peer that needs one has no recent verdict, so it waits for the archive's word.

**Tests.** `TestNobodySignsAnEpochThatAPeerHasProvedFinal` draws handovers, partial walks, forgeries, restarts, restores and fetches for two machines.
The old code fails 8 of its 60 seeds, and the new code passes 1,500 (`-restore-seeds`). It leaves out the host's inbox, which keeps what came over HTTP.
`TestAWalkThatFailsReportsTheHandoversBeforeTheFailure` covers the pool.
