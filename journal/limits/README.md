# Journal: limits

<!-- Written by `go test ./journal -update`. -->

- [A late record of a removed client looks like a backdated one](backdated-records.md)
- [Auditors that start with clocks a little ahead end epochs early](clocks-ahead-from-the-start.md)
- [Disks that a daemon cannot tell apart](disks-that-look-alike.md)
- [Liars' first false claims at a provider delay a true one](first-false-claims.md)
- [A flood from a client's own address can take its connection](flood-of-connections.md)
- [A flood from a client's own address can crowd out its report of damage](flood-of-reports.md)
- [A flood of short reads from many addresses can fail a provider](floods-of-short-reads.md)
- [An empty founder cannot find a mesh that has left every founding address](founders-that-know-nobody.md)
- [A wrong job that auditors could not finish was paid](job-too-slow-to-judge.md): A job that auditors cannot finish is not judged.
- [A seal that a line always delays counts as missing](late-seals.md)
- [The least that a path or a job must ask and wait](least-search.md): A client that cannot trust its clock must ask over a third of the auditors. Before it takes a new verdict it must ask them all, and wait 2 s if one is silent.
- [A mark cannot end because an earlier release has run](mark-outlasts-earlier-release.md)
- [A retired key opens the names that were stored under it](names-under-a-retired-key.md)
- [Old catalog versions fill an auditor's disk during ingest](old-catalog-versions.md)
- [What the manifests of earlier releases leave undecidable](old-manifests.md)
- [An auditor's own trouble can be the same as a provider's fault](own-trouble.md)
- [While the reception is down](reception-down.md)
- [A record whose auditors all lie, or stay away, is not paid](record-outlasts-paid-list.md)
- [All of a provider's relays together can fail it](relays-fail-a-provider.md)
- [Two things that retired keys leave undecidable](retired-keys.md)
- [No gateway can keep s5cmd from deleting while it is down](s5cmd-without-a-gateway.md)
- [Full scale is only partly shown](scale-not-shown.md)
- [A daemon cannot find out a relay that serves only the daemon](selective-relay.md)
- [Shares that `import` cannot tell apart](shares-that-look-alike.md)
- [What promises 4 and 6 force on providers near the line](slander-and-shutting-out.md)
- [Where a dead provider cannot be told from one that is cut off](splits-and-the-dead.md)
- [A stolen provider key](stolen-provider-key.md)
- [What trials cannot do](trials.md)
- [Auditors that go back to an older program hold up a call-off](unknown-rules-that-are-due.md)
- [An inventory of the first three releases left no mark](unmarked-inventory.md)
- [A disk that goes back unnoticed is one more faulty auditor](unnoticed-old-disk.md)
- [A copy that nobody has read stays in doubt](unread-copies.md)
- [Damage that nobody has read cannot be known](unread-damage.md)
- [A daemon cannot see a web server that serves its folder for another mesh](unseen-web-server.md)
- [Edits that never left the archive's folder](unsent-edits.md)
- [A daemon that can write nothing cannot know what it used before a restart](unwritable-state.md)
- [The cap on load bounds how many losses and repairs an epoch can decide](votes-under-the-cap.md)
- [Three waits for a verdict that have no bound](waits-for-a-verdict.md)
