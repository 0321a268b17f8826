# Two rival changes and one auditor down froze all adoption

**Found by** an independent test of agreement and recovery, by a model.

**How it showed.** One auditor had change k of one chain, and two had k and k+1 of the other. The fourth was down. No change was adopted in 8 verdicts, so the archive could not replace it.

**Cause.** An auditor gave up its rival only when the other chain was adopted, which needed its seal.

**Fix.** After a verdict that adopts nothing, each auditor moves to the chain of the newest change that more than `f` seals named. [Amended seals](adoption-slips.md) alone passed the first case, but not one where the lone rival had to wait, so that its holder named nothing.

The move takes its turn among the computations, which read changes by number, and never goes below the adopted change. A seal may already name the change that is given up, so a fetch now looks in `catalog/rivals` first.

An independent test of the fix, by a model, found that it still froze if the majority's rival had to wait, for its epoch or for new auditors. No seal named it, and the archive withheld the successor, since the lone rival's holder did not count towards a quorum. It now counts, for sending and for a change of roster, if more than `f` seats hold the folder's change at the number where the chains part. A chain that fewer hold is still withheld, so a folder from a backup splits nobody. This takes one more round of questions, only in that state.

The same test split four running auditors two and two between changes that wait. Both folders were then called out of date, and could sign nothing. A folder whose rivals' holders count in this way is no longer outvoted.

**Cost.** Rivals can cost one verdict's adoption. **Not fixed:** with three chains, it may be that none has more than `f` of the auditors that run. Following fewer would let a liar choose the chain in every epoch.

Also not fixed: a rival that adds an auditor can wait, with all its successors, while rivals keep that auditor from getting ready. The archive must then undo the addition, as the auditors' status says. It can now do so. A fix needs the lone holder to learn of a chain that no seal names, which nothing tells it yet.

**Tests.** `TestAFolderIsOutvotedOnlyIfNoMoreThanFHoldItsChain`, `TestAChainThatMoreThanFHoldGoesOnBesideARival`, `TestAnAuditorGivesUpARivalThatKeepsTheOtherChainFromAQuorum`, `TestOnlyAChangeThatMoreThanFSeatsNameIsFavoured`, `TestADisplacedChainIsTakenBackThoughNoSourceHasIt`, and the planted bug `rival-never-given-up`.
What this left was [fixed later](../names/rivals-that-no-seal-names.md).
