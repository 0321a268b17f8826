# A volunteer compared changes of two chains

- **Found by** a model, from the code.
- **Showed:** after an archive had started again, a volunteer that had joined in change 60 took change 5 of the new chain for older.
- **Cause:** its folder had numbers of changes, but not their mesh.
- **Fix:** the folder names the mesh, and forgets the numbers under another genesis. A file of an earlier release keeps them only if the request came after the present mesh began.
- **Cost:** none.
- **Option that lost:** dropping the numbers of every older file could tell a provider that has just joined again to delete its store.
- **Test:** `TestAVolunteerComparesNoChangesOfTwoChains`.
