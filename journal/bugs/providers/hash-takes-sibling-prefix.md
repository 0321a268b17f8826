# `hash films --bucket` also published `films-private/`

- **Found by** a reading of the code, by a model.
- **Showed:** the inventory listed the objects of both folders, and the daemon served them.
- **Cause:** the argument went to S3 as it was, and there a prefix is any start of a key.
- **Fix:** it names one folder or object, unless it ends in `/`, `-`, `_` or `.`.
- **Not taken:** going by whether such a folder exists. Once that was empty, the same command would publish the others.
- **Cost:** a prefix that ends within a word now finds nothing. Links that an earlier run made stay, under `v1/links`.
- **Test:** `TestHashingABucketsFolderLeavesOutThoseThatBeginAlike`.
