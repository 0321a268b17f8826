# A provider whose listed address was dead passed at its old one

- **Found by** an independent test of the verdicts, by a model.
- **Showed:** with any other change in each epoch, it got verified passes and full pay for three epochs in which no client could reach it.
- **Cause:** one deadline served all moves, and each adoption set it anew.
- **Fix:** each replaced version of the catalog has its own deadline. That also keeps an old address open when a burst of late verdicts pushes its version out of the last three.
- **Cost:** none. An auditor that restarts cannot know when it saw a verdict, so it still tries the addresses of the last three versions for an epoch.
- **Tests:** `TestOtherChangesDoNotKeepAnOldAddressOpen`, `TestOtherChangesDoNotCloseAnOldAddressEarly`.
