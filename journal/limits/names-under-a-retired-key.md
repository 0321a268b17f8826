# A retired key opens the names that were stored under it

`recover` must get all names from the key and the genesis alone. So at any time the names are a function of the key and of bytes that untrusted providers hold.
A provider can keep those bytes. Whoever gets the key later computes the same function, whatever was rotated, dropped or deleted in between.

Only a second secret that is erased in time would help. The archive cannot keep it, since its folder may be lost. Auditors could, but they would then hold secrets, and recovery would need them. That is another design, and does nothing for names already stored.

The argument does not cover one thing: a name that was dropped before a rotation is still in the older snapshots, which the new key opens too. That follows from keeping them for `restore --at`.

**Test.** `TestKnownBugARetiredKeyReadsTheNamesThatWereStoredUnderIt`.
