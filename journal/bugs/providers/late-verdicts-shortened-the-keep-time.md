# Late verdicts shortened the wait of `provider prune`

**Found** by an independent test of daemons, by a model. Files were dropped early in an outage of verdicts. When the late ones came in a burst, `provider prune --keep 30s` deleted the copies within 8 to 12 s. The archive had had no time to undo the drop.

**Cause.** The command counted verdicts, and no verdict says when it came. A daemon also goes by its clock. The advice to a leaver that it may delete its store had the same fault.

**Fix.** Auditors that lack a verdict plan under an older catalog, and the next verdicts record that. The time counts only from when they planned under the release.

**Not chosen.** With the daemon's own record of times, the command's first run would never delete anything.

**Cost.** None while verdicts are on time. A delay of under two epochs leaves no trace, and still comes off the time.

**Test.** `TestVerdictsThatCameLateDoNotCountTowardsTheKeepTime`, which fails on df57152e.
