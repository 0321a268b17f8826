# A damaged object in a bucket passed for replaced

- **Found by** an independent test of the daemon on real processes, by a model.
- **Showed:** a gateway answered the repair of an item of exactly 16 MiB with a page, and the daemon withdrew the loss. Also, `hash` listed an item whose damaged upload was still served.
- **Cause:** the S3 client sends one request up to and including 16 MiB, and ETags were compared only below that. A listing with no ETags proved only the size. `hash` read the store's own object only with `--copy`.
- **Fix:** the bound is right, and an object is read back if its listing has no ETag. `hash` always verifies the own object, and overwrites a damaged one with the verified original.
- **Cost:** one download of each object of up to 16 MiB on servers that list no ETags, and one more listing for each item in `hash`.
- **Test:** `TestABucketConfirmsNoRepairThatAPageAnsweredFor`, `TestHashingMendsADamagedUploadInABucket`.
- **Options that lost:** deleting the damaged object, so that the link takes over, could take a copy that was just uploaded again.
