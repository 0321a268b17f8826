# Damage to the files that a mirror opens by was never mended

**Found** by an independent test of the fixes to the clients, by a model. With `v1/genesis.json` lost, or the newest change's header damaged, every run exited 1.

**Cause.** The check that a folder is vacant knew a mirror by its genesis alone. The catalog was opened and bound to the mesh before anything was mended,
and its newest header was believed.

**Fix.** The founding charter marks a mirror too. A newest change whose header does not fit its index is taken back and fetched again.
The catalog is bound after the older changes are mended.

**Cost.** If the change taken back began the only generation that is kept, the whole chain is fetched again.

**Test.** `TestAMirrorMendsTheFilesThatItOpensBy`.
