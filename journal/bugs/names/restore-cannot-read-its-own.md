# A second `restore` failed on files that the first had made

**Found by** a lead from an earlier review, which a test confirmed. It takes a user who is not root, and a file or folder whose owner may not read it, such as one with the mode 000.

**Cause.** `restore` hashes what is already there, and could not open it.

**Fix.** If it has the imported kind, permissions and time, its owner gets the right to read while it is examined. Trusting the size and time would confirm a file that was never read.

**Cost.** Such files are restored one at a time. A kill can leave one readable by its owner, until the next run. It still fails if the target itself is such a folder.

**Test.** `TestASecondRestoreAcceptsWhatTheFirstLeftUnreadable`.
