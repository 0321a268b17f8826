# A private import was signed again though members could not read it

**Found** by an independent test of clients, by a model, in two forms. Every command exited with 0.

- A member's removal and an import under its new key both lost a race. The import was signed again, and the repeated removal made another key. Nobody could open the deposit.
- Two depositors imported folders of one last name at once. Members saw one of the two, and a path changed its bytes.

**Cause.** A draft was made again if its own paths were unchanged. A private import also rests on the group's key and on its name being free. Readers passed over an index that they could not open, and chose between namesakes, in silence.

**Fix.** An import records the digest of the group's record. Before a draft is signed, it is given up if the catalog's history lacks that record, or has got a namesake. The command that finds this exits with 1, and says why. Readers report a newer index that they cannot open, and refuse a name that two folders have.

**Not chosen.** Deriving a group's keys from the root would save the deposit only if the very same removal were repeated.

**Cost.** Such an import must be repeated, so its files must still be there. After a thief has added an index, `restore` exits with 1 until the next import or an undo.

**Tests.** `TestAPrivateImportThatLosesARaceIsSignedAgainOnlyIfMembersCanReadIt` and `TestNoPathOfAMembersHasTwoMeanings`.
