# `restore` dropped the sticky bit, widened a file with an ACL, and wrapped far dates

- **Found by** an independent test of faults reported against similar systems, by a model.
- **Showed:** 1777 came back as 777, a private file with an ACL for one user as 660, and the year 2300 as 1715. All exited 0.
- **Cause:** only the nine permission bits were applied, and with an ACL the group's three are its mask. Times were kept, and set, as 64-bit nanoseconds.
- **Fix:** manifest version 3 records ACLs and far dates, and `restore` applies them with the sticky bit. It removes an ACL that a file would only inherit. Where the disk takes no ACL, the group gets nothing and the path is reported.
- **Cost:** a few more calls for each file. Files keep the old record until they are imported again. A disk that cannot hold a date gives the nearest that it can.
- **Test:** `TestRestoreOpensNothingToMorePeopleAndKeepsFarDates`.

**A regression,** found by an independent test of the fix, by a model. An existing target whose ACL's mask made its mode look like the imported folder's lost its lists.
The lists and the owner are now compared too: `TestRestoreLeavesTheListsOfATargetWhoseModeOnlyLooksAlike`.
