# One import by the new program stopped the repairs of the last release's service

**Found** by an independent test of upgrades, by a model. It was in no release.

**How it showed.** The service of `df57152e` ran in a folder with 66 snapshots, under rules 7. After the new program had imported one file there, each round failed with "is not a head of the names that this build reads".

**Cause.** Heads were written with [shared history](../../decisions/shared-history-of-the-names.md) whatever the mesh's rules were.

**Fix.** That format is written only under rules 8. `archive upgrade` refuses while an earlier release's service runs in its folder, which it knows by the name of that service's lock.

**Cost.** Under rules 7 each draft has its whole history on disk, as in `df57152e`. The upgrade has one more step.
It cannot see a service in another folder, or one that is started later. The manual says to restart all with the new program.

**Tests.** `TestHeadsStayReadableForTheLastReleaseUntilTheRulesChange` and `TestAMeshOnRules7WaitsOnlyForItsAuditorsAndItsServiceAndKeepsItsKeys`.
