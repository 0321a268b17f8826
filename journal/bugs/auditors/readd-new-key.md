# A new key by `remove` and `add` took an auditor out of its seat before adoption

**Found by** an independent test of agreement and recovery, by a model.

**How it showed.** With one of five down, another ran with `--former-key`, and the archive removed it and added its new record. The mesh lost its quorum, so the change was never adopted.

**Cause.** A process took the last member that had one of its keys for itself, and pending newcomers came last.

**Fix.** Members are listed by the epoch that needs them, and a process goes by the first that it has a key for. Its new record counts as connected through its old one.

**Cost.** Its batches under the new ID wait for the verdict of the old ID's last epoch.

**Tests.** `TestAnAuditorThatIsAddedAgainWithANewKeyKeepsItsSeatMeanwhile` and `TestAnAuditorGoesByItsFirstRecord`.
