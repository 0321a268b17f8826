# A drop of another file overtook a deposit

**Found** by an independent test of other testers' leads, by a model. A deposit under a lasting name lost a race to the drop of another file under that name. It was then called overtaken, and `restore` left it out.

**Cause.** Any drop under the deposit's name counted against all of it.

**Fix.** A drop counts only against the deposited paths that it covers.

**Test.** `TestADepositOutlastsTheDropOfAnotherFileUnderItsName`.
