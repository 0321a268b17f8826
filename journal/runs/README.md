# Journal: runs

<!-- Written by `go test ./journal -update`. -->

- [This version against the last release and the baseline](against-earlier-versions.md)
- [Where an auditor's memory goes](an-auditors-memory.md)
- [Rules 3 beside other methods, under attack](attack-results.md): Rules 3 beside the mean, the median, EigenTrust and Yuma, under attack.
- [The baseline](baseline.md): Commit `a74802c`, which later versions are measured against.
- [What bulletins cost an auditor's processor](bulletin-table-cost.md)
- [Time listed and verdict wait with 300 auditors on real machines](bulletins-on-real-machines.md)
- [Cheats on real daemons](cheats-on-real-daemons.md): 24 kinds of cheat and ten honest look-alikes under inspection: who was caught, who was not, and six faults of the rule and its tests.
- [Which arguments for a limit hold](checks-of-the-limits.md)
- [The close of one real auditor, beside its challenges](close-beside-challenges.md): One real auditor among 299 played ones, and what its close spent.
- [What a challenge on a new connection costs](connection-cost.md)
- [What rules 6 and the fixes to daemons and the gateway cost](cost-of-rules-6.md)
- [What the fixes to crashes, relays and the search for keys cost](cost-of-the-crash-fixes.md)
- [What the fixes to stores, imports and inventories cost](cost-of-the-fixes.md)
- [What the last fixes to the gateway, pacing and the planner cost](cost-of-the-last-fixes.md)
- [A bad day with a crowd of clients, ingest and a power cut](crowd-and-power-cut.md)
- [What a challenge costs the daemon](daemon-cost.md): What a challenge costs the daemon, against its roofline.
- [Figures of earlier commits](earlier-runs.md)
- [Putting back the tests that were eased](eased-tests.md)
- [Everyday commands at 40,000 providers](everyday-commands.md)
- [The close at full size with everything on](everything-on.md)
- [What 300 separate machines showed](first-300-machines.md): What 300 separate machines showed that virtual time had not.
- [Five releases through the upgrade](five-releases-upgraded.md): A mesh of each release taken through the changelog's steps under load, and the guides followed from a fresh clone: nothing lost, and four faults found.
- [Full scale, with every challenge real](full-scale.md): Every challenge real, on shared machines: 6.5 minutes held, and 5 overloaded the providers. *Continued in [thousand-machines](thousand-machines.md).*
- [Growth to 1,000 auditors, and to ten times the observations](growth.md): How an auditor's cost grows with the roster and the observations.
- [The history checker's runs on the first release](history-runs.md): The checker's runs on the first version.
- [Do knocks hold a struggling machine down?](knocks-on-real-machines.md)
- [What the last records under load showed](last-records.md)
- [Two untraced late verdicts, tried in simulation](late-verdicts-in-simulation.md)
- [Long histories, takedowns and undos at full size](long-histories-and-large-undos.md)
- [Three hundred auditors on one machine](one-machine.md): 300 auditors fit on 32 threads once timers stop talking to everyone and closing comes first.
- [What pings and probes cost](ping-cost.md)
- [Quick reads, jobs with files and confirmed batches under faults](quick-reads-and-jobs-under-faults.md): Three faults that gave a wrong answer or leaked a key were found and fixed. Of 335 reproductions of earlier bugs, 332 were right, and three show documented limits.
- [Readers' figures, in turn with 581b1067](readers-in-turn.md)
- [Records under load, with stripes, depositors and liars](records-under-rules-7.md): Twelve meshes under faults, four of them on the frozen commit, lost nothing, gave no wrong byte and had one root in each epoch. Four faults were found and fixed. A small one is open, and `place` can take minutes on overloaded cores.
- [Reviewing where rules 7 left their design](review-of-rules-7.md): The change to standing is sound. Two rules of pay are not, a daemon's missing copy is found too slowly, and an emptied daemon can be left idle.
- [Reviewing stripes for ways to lose bytes](review-of-stripes.md): Two faults that need no theft are fixed. With a stolen working key, the archive's own repair could be led to give up an item's only bytes in five ways, past `archive undo`. Those are fixed, and three more were fixed afterwards.
- [The fault scenarios outside CI, under rules 6](scenario-runs.md)
- [Reading scoring again, after the work on speed](scoring-review.md): The fast paths match slow ones. The faults were in reading a batch under terms that its author had not known.
- [Reading across the seams](seams-review.md): Faults found where the parts meet.
- [Figures of the second and third versions](second-and-third-version-runs.md)
- [Twenty-one minutes with sixteen auditors](sixteen-auditors.md): 21 one-minute epochs at each auditor's full rate, and the leak that only a long run showed.
- [Two providers' machines stall at full scale](stalled-machines.md)
- [Stripes and inspections at full size](stripes-at-full-size.md)
- [Stripes under faults](stripes-under-faults.md): A mesh of 100 daemons on shaped lines went from copies to stripes while every party was killed. No byte was wrong or lost. That held with the real wait for audits too. A takedown and conversion were late, and smaller meshes found five more faults; all are fixed.
- [Takedown and private folders under faults](takedown-and-private-folders-under-faults.md): Real meshes met kills, races and a stolen key while files were withdrawn, encrypted and checked. No read gave a wrong byte. The faults were nearly all where two features met.
- [10,000 Python jobs on real machines](ten-thousand-python-jobs.md)
- [An auditor with 300 million records](tenfold-with-stripes.md)
- [Ten times the providers, with the same signed rows](tenfold.md)
- [Checking the tests that were replaced for rules 7](tests-replaced-for-rules-7.md)
- [What 1,000 machines and the rehearsals showed](thousand-machines.md)
- [Measuring time listed at the hourly rate](time-listed.md)
- [Timing every command](timing-commands.md): Every command is timed on fresh inputs, and the worst gaps were closed first.
- [Where a slow close spends its time](tracing-the-close.md)
- [Tests that asked less than their earlier forms](weaker-tests.md)
- [Where the time of a close goes](where-the-time-goes.md)
