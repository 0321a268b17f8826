# An old build that could not sign counted as ready, and a change of roster stopped the mesh

**Found by** an independent test of the operator's procedures, by a model.

**How it showed.** Three of four had upgraded and rules 3 were in force. Adding a fifth that did not run was adopted, since four were connected. Three could sign.

**Cause.** Readiness did not look at rules. New rules were guarded only by the seals, which come from the roster of two epochs before, so they had the same fault right after a handover.

**Fix.** The status gives `newest_rules`, and a seat is ready only if it knows the rules of the charter in question. A change of rules is probed like a change of roster.
The second release shows its keys and no number, and knows rules 3. The first shows no keys, and is never ready.

**Cost.** That of the [probes](../keys/rekey-twice.md). A mesh needs a quorum on the second release or later to change its roster.

**Tests.** `TestAnAuditorThatLacksTheRulesDoesNotCountForANewRoster` and `TestNewRulesWaitForTheRosterThatWillApplyThem`.
