# `provider hash` published a secret key that lay in the folder

**Found by** an independent search for lost data, by a model.

**How it showed.** `provider.key` became an item, and a stranger's `get` returned it.

**Cause.** The command left out only its own outputs.

**Fix.** The hashed bytes of every file of up to 64 KiB go through `keys.HoldsSecret`. A key is left out with a message, and a link to it from an earlier run
is removed. Earlier progress records of such small files are not trusted.

**Cost.** The first run after the upgrade reads every file of up to 64 KiB again.

**Tests.** `TestHashingPublishesNoSecretKey`, for a folder and a bucket.
