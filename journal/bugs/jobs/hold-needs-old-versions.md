# A hold never ended after a move, or once its verdicts were gone

**Found by** two independent tests, of pay and of a record of requests, by models. **Fixed.**

**How it showed.** A provider came back with every byte, and all its job pay stayed held. In one case its held input had been dropped, and it had then moved.
In the other it was off for longer than the auditors' `--keep`, while the input was dropped or a key changed.

**Cause.** A re-run took everything from the catalog versions of the job's epoch: addresses, keys, limits and the item. It found those through old verdicts.

**Fix.** Addresses come from the newest version, and only the input's holders from the old one. A held job needs no old version. Its client's signature was checked before it was held, and its record names its input and limits.
Without the provider's old key, an auditor can find the result right, but cannot convict. That job stays held.

Keeping old verdicts for as long as a hold lasts was rejected, by argument. A cheat could then fill the auditors' disks, and a new auditor would still lack them.

**Tests.** `TestADroppedHeldInputIsSoughtAtTheNewAddress`, `TestAHeldJobIsRerunOnceItsVerdictsAreGone` and `TestAHeldJobWhoseKeysAreGoneCanBeFoundRightButNotWrong`.
