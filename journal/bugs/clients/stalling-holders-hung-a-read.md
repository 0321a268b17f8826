# A read never ended if holders fell silent within a cell

**Found** by an independent test of the clients, by a model. `get` and the gateway still waited after 150 s, where silent holders are given up after 27.

**Cause.** Patience did not run out while any transfer had answered. Each new try answered again, from the cell's start, so two such holders kept each other alive.

**Fix.** A transfer counts as progress only once it is past the most that its holder has sent of that cell.

**Test.** `TestHoldersThatFallSilentWithinEachCellDoNotKeepAReadAlive`.
