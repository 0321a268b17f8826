# Downloads used up a daemon's descriptors, and it failed

**Found by** an independent test of faults reported against similar systems, by a model.

**How it showed.** With a limit of 1,024 open files, 400 slow readers failed a sound provider in three epochs of three.

**Cause.** Connections were capped at 2,048 whatever the limit, and a download holds a socket and two files.

**Fix.** Every room for connections, an auditor's too, holds at most a quarter as many places as the process may open files. A newcomer then displaces the largest source's oldest connection, as at the cap.

**Cost.** One system call for each connection.

**Tests.** `TestARoomLeavesDescriptorsForItsGuestsFiles`.
