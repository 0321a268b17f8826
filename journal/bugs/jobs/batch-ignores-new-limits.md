# A resumed batch ignored its new limits

**Problem.** A batch failed for want of `--input-file`, `--memory` or `--max-output`. Run again with the flag, it ran nothing, and reported the old failures.

**Cause.** A line of results recorded the module and its arguments, but not those flags.

**Fix.** Lines record them, and a job that failed with other flags runs again. One that succeeded stays.
Refusing the file, as for another module, would make a user redo a million jobs to give ten of them more memory.
