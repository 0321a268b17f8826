# A job could read a shard that a takedown had closed

**Found** by a model, by reading the code. A client that knew the ID of such a shard could give it as a job's input, and have the module print it.

**Cause.** Jobs asked only the list of withdrawn items and shards, and not that of shards which were never listed.

**Fix.** They ask both, for the input and for each mounted item.

**Test.** `TestNoJobReadsAShardThatATakedownHasClosed`.
