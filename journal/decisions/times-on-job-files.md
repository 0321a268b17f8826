# Times on a job's files

**Problem.** All files had the time 0, so Python's `filecmp` [gave wrong answers](../bugs/jobs/files-share-one-time.md). Earlier jobs must re-run as they ran, and an auditor that cannot read a manifest counts its job as endless, which accuses the provider.

| option | why it won or lost |
|---|---|
| Patch `filecmp` in the runtime. | It needs no new rules, but leaves `linecache`, imports, `zipfile` and every program in another language. |
| Carry the files' real times. | The same files would give other results on another machine, and a batch could not go on after a `touch`. |
| An optional field. | An earlier auditor would ignore it, get another result, and accuse an honest provider. |
| **A required field, which daemons take only under rules 8.** | Earlier daemons refuse it, and every auditor of such a mesh can read it. |

Only daemons and clients check the rules. An auditor re-runs whatever it can read, so a job at the edge of the change convicts nobody.

The field holds the clock's start. That is 2000 for a job with files, since zip has no dates before 1980. It is 1970 for one with none, as for a job with no manifest, so that `--time` does not change what a module prints.

In Go the new behaviour is `Job.Dated`, which is off by default. `Job.Sent` and `Job.Program` know no mesh, and programs pass them to `Verdict.Remind`. If `Run` chose by the mesh's rules, they would name another manifest than the record does.

None of the losing options was built.
