# A stock copy of the wrong size passed

**Found by** an independent test of providers, by a model.

**How it showed.** A 30 MB file under nginx lost its last byte. It passed about 200 reads, each of which stated the wrong total, and `get` failed.

**Cause.** The stated total was compared with the end of the range, and not with the item's size.

**Fix.** Any other total is bad data, unless the answer is an HTML page.

**Cost.** A file that has grown is bad data too, although its first bytes are the item.

**Test.** `TestAStockCopyOfAnotherSizeIsBadDataInAnyRange`.
