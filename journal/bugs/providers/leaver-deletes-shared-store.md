# A leaver was told to delete a store that another name still needed

- **Found by** an independent test of repair on real processes, by a model.
- **Showed:** a volunteer lost its key, joined anew with the same store, and left. `status` said to delete the store, which had the only copy of a film under the first name.
- **Cause:** the advice went by the leaver's own row alone. A provider that had just been listed again got it too, from the verdict that had retired it.
- **Fix:** it also needs every other key that the folder records to be unlisted, and no other mesh to have used the folder. A provider that is returning does not get it.
- **Cost:** `leave --wait` exits with 3 for such a folder.
- **Test:** `TestALeaverIsNotToldToDeleteAStoreThatAnotherNeeds`, `TestAProviderThatAsksToReturnDoesNotCountAsGone`.
