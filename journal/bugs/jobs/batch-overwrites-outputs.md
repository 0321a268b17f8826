# A second batch overwrote the large outputs of the first

**Found by** an independent test of jobs, by a model. The user renamed the results, changed the module and ran the same command. The kept lines then pointed to the new module's outputs.

**Cause.** An output's file was named only by its input and its line's arguments.

**Fix.** The name also has 128 bits of the output's hash, so a file is only ever replaced by the same bytes. A job's ID would have done too, but would leave a second copy after each crash between saving an output and writing its line.

**Cost.** Each output of over 1 MiB is hashed once more.

**Test.** `TestAnOutputNeverReplacesAnotherOfTheSameInput`.
