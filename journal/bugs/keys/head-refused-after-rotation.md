# After `rotate-key`, other folders could not read names that had not changed

**Problem.** An independent test of the names, by a model, saw it once. For two to three epochs after a rotation, `recover` exited with 1 and `restore` refused.

**Cause.** The service at once listed a head under the new key, which providers refused until a verdict was under that key. Other folders took it for names that they lacked.

**Fix.** `place` and the service store no names until the latest verdict is under the new key. Without any verdict they go on as before.

**Test.** `TestTheNamesAreSealedAnewOnlyOnceProvidersKnowTheNewKey`.
