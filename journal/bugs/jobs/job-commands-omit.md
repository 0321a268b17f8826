# `export` omitted held job pay, and `job batch` did not warn of a late verdict

**Found by** a model, as leads from tests of earlier fixes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A provider's exported row had `held` 0 while its job pay was held. | The export never read the section `job pay`. | Three more columns, after the others. | `TestEveryFieldOfARowIsExportedUnderItsOwnName` |
| `job batch` routed by a late verdict in silence, where `job run` warned. | It did not look at the verdict itself. | It gives the same warning when it starts, though not of one that becomes late while it runs. | `TestAReadOrAJobByALateVerdictSaysSo` |
