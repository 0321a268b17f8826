# Job inputs filled the disks of all auditors, and stopped the mesh

**Problem.** The cache of job inputs had a limit of 4 GiB, whatever the disk had. An auditor with a full disk leaves the mesh, and all auditors cache the same kind of input.
On real processes, four auditors with 100 MB of disk each ran twelve honest jobs on items of 20 MB. Every disk filled, no auditor was ready, and no verdict came in the 25 s that the test waited.
The remedy that the manual gives, a lower `--keep`, deletes no input. Before inputs went to disk, jobs needed no such room.

**Fix.** The cache takes at most half of the room that it and the free space have together. It looks at each write, and once in an epoch, so it also gives way as other files grow.

**Other options, not built.**

- A fixed reserve, such as the 2 GiB of the alert `DiskLow`. An auditor below it would re-run no job at all, however small.
- Deleting inputs when a write fails. By then the auditor's own writes have failed too.

**Cost.** One `statfs` for each write of an input. An auditor cannot re-run a job whose input is over half of its room.
