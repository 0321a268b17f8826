# A stock copy of the wrong size passed

**Found by** an independent test of providers, by a model.

**How it showed.** A 30 MB file under nginx lost its last byte. It passed about 200 reads, each of which stated the wrong total, and `get` failed.

**Cause.** The stated total was compared with the end of the range, and not with the item's size.

**Failed attempt.** Taking any other stated size for bad data in every read. An independent test of that, by a model, could not rescue an item whose only copy had grown by a line, so it was undone.

**Fix.** Challenges and `provider check` take any other size for bad data. Downloads, and so `repair`, still take the bytes that verify.

**Cost.** A copy that has grown is marked lost and replaced, though its bytes could be read.

**Test.** `TestAStockCopyOfAnotherSizeFailsAChallengeAndCanStillBeRescued`.
