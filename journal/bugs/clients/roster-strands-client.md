# A client that had checked the handover was stranded when the whole roster was replaced

- **Found by** an independent test of the clients, by a model.
- **Showed:** it stayed at a verdict that named the new charter, and asked only the auditors that had left.
- **Cause:** it kept only the charter of its verdict's own epoch.
- **Fix:** it fetches the charters that its verdict announces, keeps them in its state folder, and asks their auditors too.
- **Cost:** one more request and file for each change of charter. A client that saw no verdict announcing the new roster still needs `--server`.
- **Test:** `TestAClientThatSawARosterAnnouncedFindsIt`.
