# A job's process could be of another release than its daemon

**Problem.** A daemon starts each job's process from the program's file. We replaced that file with the previous release, as in a rollback, and sent jobs before the restart.
The daemon signed an empty output, and the client printed it as the result. Auditors then barred the honest provider.

**Cause.** The previous release sends the output inside its last report, and this one sends it before. Gob ignores fields that one side lacks, so the daemon took the report.
It showed only for a module that reads no input. In the other three cases that we tried, an upgrade among them, the job got status 500.

**Fix.** Each message carries a version, and both ends refuse another. The client moves on to another holder, and an auditor counts it as its own trouble.

**Not taken.** Starting `/proc/self/exe` would keep jobs running until the restart. It names the emulator where there is one, and tests could no longer put a cheating process under an unchanged daemon.
