# A file that was saved during a restore was destroyed

**Found by** an independent test of import and restore, by a model. It happened with `--overwrite`, and without it to an intact file that had a second hard link. The exit code was 0.
With `--overwrite`, a file was also lost if the disk then refused the link that was to replace it.

**Cause.** `restore` looked at a name when its turn came, and renamed over it after the download without looking again. A file saved before its turn counted as an old one. For a link it removed first, and linked afterwards.

**Fix.** With `--overwrite` it first notes the state of every name that it may replace, and replaces only those, unchanged. Every replacement looks again just before the rename. Links are made under a hidden name.

| option | why not |
|---|---|
| Compare each file's time of change with the start | A share's clock is not ours, FAT has no such time, and a folder that is moved in keeps its files' times. |
| Exchange the two names, and look at what came out | It would close the few microseconds between the look and the rename. But a crash then leaves the user's file under the name of a part, which the next restore writes to, and NFS and Windows have no such call. |

**Cost.** With `--overwrite`, one more pass over the names, with an `lstat` and one entry of a map for each.

**Tests.** `TestRestoreReplacesNoFileThatIsSavedAfterItBegan`, `TestAFileStaysIfTheDiskRefusesTheLinkThatWouldReplaceIt`.
