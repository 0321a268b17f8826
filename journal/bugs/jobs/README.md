# Journal: bugs/jobs

<!-- Written by `go test ./journal -update`. -->

- [A remembered `--out-dir` did not reach a module](batch-forgets-out-dir.md)
- [After a full disk, `job batch` could never resume](batch-full-disk.md)
- [A resumed batch ignored its new limits](batch-ignores-new-limits.md)
- [`job batch` could not wait for its last records](batch-leaves-last-records.md)
- [A batch merged jobs whose arguments were not UTF-8](batch-merges-arguments.md)
- [A second batch overwrote the large outputs of the first](batch-overwrites-outputs.md)
- [`job batch` hung when its output was a pipe](batch-pipe.md)
- [After a power cut, `job batch` could not resume](batch-power-cut.md)
- [`job batch` never got past 20 unrunnable items at the start of its list](batch-stuck.md)
- [A resumed batch counted jobs whose outputs were gone](batch-trusts-missing-outputs.md)
- [Two batches replaced each other's folders](batches-share-an-out-dir.md)
- [With one liar, a provider that signed only wrong results was not convicted](cheat-never-convicted.md)
- [A cheat that every auditor had caught went free after a long split](cheat-outlasts-split.md)
- [A cheat that withheld its inputs was paid while half of the providers were off](cheat-paid-while-half-are-off.md)
- [A cheat that withholds a job's input is paid](cheat-withholds-input.md)
- [A check never passed once a job was left out](check-fails-on-unlisted-job.md)
- [A check passed half a batch](check-passes-half-a-batch.md)
- [A held cheat was paid once the archive dropped the input that it withheld](drop-pays-held-cheat.md)
- [`--file` dropped empty folders](empty-folders-vanish.md)
- [A file with equal bytes was counted twice](equal-files-counted-twice.md)
- [Rows of `archive export` ran once for each copy](export-rows-run-for-each-copy.md)
- [An auditor that was away reported paid job records as missed](false-missed.md)
- [Python called different files equal](files-share-one-time.md)
- [A carrier's fork failed a provider that had owned up](forked-carrier.md)
- [A job trapped with all of 4 GiB](full-memory-traps.md)
- [Job pay that was held, and then freed, was lost or shrank](held-job-pay-lost.md)
- [Nothing told a provider that its job pay was held](held-job-pay-unseen.md)
- [A held job that is too slow for auditors is never freed](held-job-too-slow.md)
- [A hold never ended after a move, or once its verdicts were gone](hold-needs-old-versions.md)
- [Holding job pay hurt honest providers, and starved other re-runs](holds-harm-the-honest.md)
- [A job waited five minutes at a hung holder, and chose it again](hung-holder.md)
- [Auditors that caught up deleted their own intact input set](inputs-lost.md)
- [A cheat was never convicted on a module that was too large to interpret](interpreter-too-large.md)
- [`export` omitted held job pay, and `job batch` did not warn of a late verdict](job-commands-omit.md)
- [Job inputs filled the disks of all auditors, and stopped the mesh](job-inputs-fill-the-disk.md)
- [One job was paid in several epochs](job-paid-again.md)
- [A job's process could be of another release than its daemon](job-process-of-another-release.md)
- [A job's process could read its parent's key](job-process-unconfined.md)
- [A provider forgot the job requests that it had taken when it restarted](job-replayed-after-restart.md)
- [`job results` left out a cheat's last jobs](job-results-omit-last-jobs.md)
- [Wrong results escaped re-runs after a change of key, limit or item](job-terms.md)
- [No job runs after all clocks are stepped ahead](jobs-stop-after-a-step.md)
- [A killed batch went on in a folder that another had filled](killed-batch-takes-anothers-folder.md)
- [One auditor of seven that stays off loses late records of a removed client](late-record-needs-all-three-auditors.md)
- [A late record was never paid once its client was removed](late-record-of-removed-client.md)
- [A liar could leave out the records that would be drawn](liar-leaves-out-drawn-jobs.md)
- [One liar could steer the draw of held jobs](liar-steers-job-draw.md)
- [Liars can foretell the draw of held jobs](liars-foretell-job-draw.md)
- [`--time` changed a module's random bytes](limits-change-random-bytes.md)
- [Files with equal bytes ran once](list-merges-equal-files.md)
- [Under rules 7, `--local` gave other random bytes than the mesh](local-job-differs-under-rules-7.md)
- [`--local` ran on ciphertext](local-job-reads-ciphertext.md)
- [Long jobs outlasted two waits that were sized for short ones](long-jobs-outlast-their-waits.md)
- [A held input that was lost and dropped held all later job pay](lost-input-holds-pay.md)
- [A held cheat was paid once no auditor had the module](lost-module-frees-cheat.md)
- [Lowering `job_module_bytes` freed a cheat](lowered-module-limit.md)
- [A hundred liars could delay a module by half an hour](many-liars-drip-modules.md)
- [Auditors that dripped modules stopped all re-runs](modules-dripped.md)
- [A module could read a raw NaN, and get an honest provider convicted](nan-leak.md)
- [One lying auditor could swallow a job's record](one-liar-swallows-record.md)
- [`--out-dir ../x` landed beside a link](out-dir-beside-a-link.md)
- [`job run` replaced its `--out-dir`](out-dir-is-replaced.md)
- [An outage of the auditors ran out an honest provider's hold](outage-runs-out-hold.md)
- [A batch kept two results for one path, and a check believed any path](path-counted-twice.md)
- [Python's `strftime`, modes and `zoneinfo` differed from Linux's](python-runtime-differs.md)
- [Every job got the same random bytes](random-bytes-are-zeros.md)
- [The fetchers of a held input could starve each other for good](readers-starve-a-held-input.md)
- [Job records that only cut-off auditors hold are never paid](record-cut-off.md)
- [Records that were accepted for a later epoch go unpaid after a change of charter](records-accepted-ahead.md)
- [Stopping one of two relays failed a running job](relay-stop-fails-job.md)
- [Anyone who resent one job record filled an auditor's disk](resent-record.md)
- [An honest holder's limit on downloads shielded a cheat from every re-run](slow-holder-shields-cheat.md)
- [Steady jobs on a slow sole holder swamp its line with re-runs](steady-jobs-swamp-a-holder.md)
- [Log files that were written under a clock far ahead stayed until that time](voided-records-stay.md)
- [A provider that withheld its inputs kept its jobs, and a cheat its first pay](withholder-keeps-jobs-and-pay.md)
- [A batch reported success for a convicted provider's results](wrong-results-stand.md)
