# A test of private folders raced its restarted daemons

**Found** in one of two runs of `TestAPrivateFolderIsReadByItsGroupAndIsOnNoOtherDisk` on a busy machine. `withdraw` could not repack, since only two of five homes took uploads.

**Cause.** By reading, and not traced: the test had just restarted every daemon, and auditors had found three of them down. The test waited only until each answered.

**Fix.** It now also waits for a verdict of a whole epoch after the restarts in which none has failed. It then passed four runs of four.
