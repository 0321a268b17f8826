# The daemon forgot the damage of a copy that was not listed yet

- **Found by** an independent test on real processes, by a model.
- **Showed:** a read found a hashed file damaged before its inventory was listed. After an unrelated change and then the listing, the copy passed.
- **Cause:** each new list of the provider's copies dropped what was known of all others.
- **Fix:** damage is forgotten only once the file is proved gone, or is right again.
- **Cost:** each new list of copies makes the daemon look at those files once.
- **Test:** `TestDamageThatWasFoundBeforeACopyWasListedIsAdmitted`.
