# `provider hash` listed an item whose stored upload was damaged

- **Found by** an independent test of the clients and connectors, by a model.
- **Showed:** an upload was cut to 5 bytes. `hash` on the intact original exited 0 and listed the item, which could not be served.
- **Cause:** it made no link where the store had a file of its own, and never looked at that file.
- **Fix:** it hashes that file, and puts the link in its place unless it is intact.
- **Cost:** each run reads the uploads that duplicate the owner's files.
- **Test:** `TestHashingMendsADamagedUploadOfTheSameBytes`.
