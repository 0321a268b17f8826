# Calling off a premature raise freed nothing, and silenced the warning

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**How it showed.** Two of four auditors lacked rules 4 when the archive set them. `status` said to undo the change. After that, no later change was adopted, and the upgraded auditors listed no problem.

**Cause.** An auditor names no change past a due one whose rules it lacks, since a liar could then have that one adopted. `status` judged only the newest due change.

**Fix.** `params` refuses rules that would be due at once while too many auditors answer that they lack them. `status` reports any due change whose rules no quorum knows, and says that only upgrading helps.

**Cost.** Such rules can no longer be signed ahead of the upgrade, except with a schedule or `--no-submit`.

**Still open.** Rules that were scheduled, signed with `--no-submit`, or signed while the older auditors were down or before they went back to an older build, still hold up all changes from when they are due until a quorum knows them.
The released builds stop at such a change whatever follows it, so nothing that the archive signs can free them.

**Tests.** `TestRulesThatNoQuorumKnowsAreRefused`, `TestTheStatusStillTellsOfRulesThatHoldUpTheirOwnCallOff`. `TestKnownBugUnknownRulesThatFellDueCannotBeCalledOff` is expected to fail.
