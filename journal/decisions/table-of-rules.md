# One table of rules, and a scorer in stages

## The problem

Code asked `Sixth()`, `Revised()` or `Rules >= 5` at about 45 places in 20 packages. None said which difference it meant, so a later version could not undo one without the others.
The scorer for rules 5 and 6 was one function, and three changes were about to enter it at once.

## Options

| option | for | against |
|---|---|---|
| Copy the scorer for each version, as was done for rules 1 to 4. | Old code cannot be touched by mistake. | 699 of that copy's 983 lines are also in its successor. Only 7 of the 34 tests for rules 6 were in the scorer, so a copy isolates little. |
| Go on comparing versions. | No work. | A difference has no name, and cannot end. |
| One row for each version, with a field for each difference. | A field can end: rules 5 alone deal copies. | A released row can be edited, so pinned roots must guard it. |

The table was chosen. `TestOnlyThisPackageComparesVersionsWithNumbers` keeps comparisons out of other packages. It goes by names in the syntax tree, so a version in a variable of another name would escape it.

## The pin came first

Rules 6 had no pinned root. Three were taken from the released code before anything moved. The existing generator never retired a provider or confirmed an admission, so a new one does. Its 400 epochs have 79 rows of paid leavers,
31 of leavers with held pay, 145 verdicts that hold pay and 397 with a wrong job. It does not reach a split with over `f` auditors on the small side, which seven auditors cannot have, nor a large loss. Their own tests cover those.
