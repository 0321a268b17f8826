# A stock copy of the wrong size passed

**Found by** an independent test of providers, by a model.

**How it showed.** A 30 MB file under nginx lost its last byte. It passed about 200 reads, each of which stated the wrong total, and `get` failed.

**Cause.** The stated total was compared with the end of the range, and not with the item's size.

**Still open.** One attempt took any other stated size for bad data, and the case passed. An independent test of it, by a model, then could not rescue an item whose only copy had grown by a line,
since downloads were refused too. That is worse, so it was undone. Only challenges and `provider check` should be that strict.

**Test.** `knownbugs/providers/stock_other_size.py`, expected to fail.
