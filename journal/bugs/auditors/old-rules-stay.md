# Upgraded meshes stayed on unsafe rules

**Found by** the project's own list of limits, and reproduced by a model.

**How it showed.** On a mesh of the first release, one auditor failed four perfect providers. `params` also lowered the rules without a word.

**Cause.** Only an operator's command changed the rules, and nothing checked its direction.

**Fix.** After each change, and in `repair --follow`, the archive asks every seat of the adopted and pending rosters, and signs the newest rules once all know them. An explicit choice or a schedule prevents that. `params` refuses rules below those adopted.

**Cost.** One status request to each auditor for each change, while the mesh is on older rules. An archive that signs nothing and runs no `repair --follow` stays where it is. A choice made with an earlier release left no note, so it is not kept.

**Tests.** `TestTheRulesRiseOnceEverySeatKnowsThem`, `TestTheRulesNeverRiseAgainstAChoiceOrASchedule`, `TestAdoptedRulesAreNeverLoweredButARaiseCanBeCalledOff`, `TestAMeshOfEachReleaseCarriesOn`.
