# A gateway served a withdrawn file from its cache, under a name that was left

**Found by** an independent record of commands under faults, by a model.

**How it showed.** `withdraw` was killed or held up after it had signed its record, and before it took the names away. The ID gave 404, but the path and S3 gave the bytes.

**Cause.** The gateway opened the item to see whether the verdict still listed it, and then served its cache whatever the answer was.

**Fix.** An item that is proved absent gives 503 under its path, as it did when it was not cached. So do a HEAD and a proxy's conditional request.

**Cost.** The first HEAD of a file under each verdict fetches a proof.

**Tests.** `TestAPathWhoseItemIsGoneIsNotServedFromTheCache`.
