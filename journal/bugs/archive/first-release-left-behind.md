# Newer rules froze an auditor of the first release

**Found by** an independent test of the operator's procedures, by a model.

**How it showed.** Three of four auditors had upgraded, and the archive set rules 3. The fourth served no later verdict. It does the same under rules 4, and catches up once it is upgraded.

**Cause.** That program cannot read what the newer rules publish, and `archive params` did not ask who ran it.

**Fix.** `params` refuses to raise the rules to 3 or later while a seat answers as the first release, and names it.

**Cost.** One round of statuses. **Not fixed:** it cannot tell for a seat that is down, or with `--no-submit`. A schedule is not refused, since it is the way to give operators time, and to get past a seat that only claims to be old.

**Tests.** `TestRulesThatASeatCannotFollowAreRefused`. `TestKnownBugScheduledRulesLeaveAnAuditorOfTheFirstReleaseBehind` shows what is left.
