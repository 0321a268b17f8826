# A leaver that held only the empty file stopped every provider's requests

**Found by** an independent test of volunteers' requests, by a model. After one `leave`, nobody could join, shrink or change address, and a provider whose address had changed was failed.

**Cause.** The register took `Holdings` of zero for "holds nothing". That count is made for audits, and leaves out the empty item. The catalog counts it, and refused the retirement, with the whole batch of requests in the same change.
Retiring vanished providers had the same mistake.

**Fix.** Both ask `Version.HoldsAny`, which counts what the catalog counts. It costs one lookup for each provider that holds nothing else.
A batch is still one change, so any other entry that the catalog refuses would stop it. None is known.

**Tests.** `TestALeaverThatHoldsOnlyTheEmptyItemStopsNoOtherRequest`, `TestAVanishedHolderOfOnlyTheEmptyItemKeepsNoOtherInService`.
