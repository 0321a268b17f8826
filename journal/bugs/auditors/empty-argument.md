# An unset shell variable imported the present folder

**Found by** an independent test of import and restore, by a model. `archive import "$DATA"` with no `DATA` imported the working folder, which under cron is the home folder, and `place` made it public.

**Cause.** An empty path was joined to the working folder. Two commands refused it, each by a test of its own. `provider hash "" --bucket` likewise took the whole bucket, and `place --folder ""` set the copies of the whole archive.

**Fix.** Before any command runs, `option.RefuseEmpty` refuses an empty argument, and an empty value typed after a flag that takes a file or folder. A job's own arguments may be empty, and so may flags that take no path, such as `--payee ''`.

**Cost.** A script that passes an empty path to get a default must leave the flag or argument out.

**Tests.** `TestAnEmptyArgumentOrPathIsRefusedBeforeAnyWork`, `TestAnEmptyValueThatHasAMeaningIsTaken`.
