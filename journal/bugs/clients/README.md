# Journal: bugs/clients

<!-- Written by `go test ./journal -update`. -->

- [`explain PROVIDER ITEM` failed in the epoch after a change](explain-after-change.md)
- [`explain` said that a coded item is not placed on a holder of its shard](explain-denied-a-shards-holder.md)
- [The explorer's pay and counts differed from the commands'](explorer-differed-from-commands.md)
- [One click made the explorer accept a mesh that it had refused](explorer-forgets-fingerprint.md)
- [The explorer showed held pay as nothing, and went blank at each verdict](explorer-held-pay.md)
- [The explorer listed only some of an emptied provider's copies](explorer-hid-large-losses.md)
- [The explorer made providers that were down look well](explorer-hid-suspensions.md)
- [The explorer's list showed a disputed provider as plainly failed](explorer-hides-disputes.md)
- [The explorer misled, or stuck](explorer-misleads.md)
- [The pages' earnings missed convictions and pardons](explorer-missed-later-convictions.md)
- [The explorer skipped the fingerprint check on Back and Forward](explorer-stale-pin.md)
- [The explorer called a wrong fingerprint pinned, and showed a raw error for a wrong server](explorer-wrong-fingerprint-pinned.md)
- [A following mirror went on in a folder that an auditor had taken](following-mirror-not-stopped.md)
- [Readers hashed a forged bulletin before they checked its signature](forged-bulletin-hashed.md)
- [A gateway on a full disk went back after a restart, or lost the roster](full-disk-goes-back.md)
- [After a failed sync, a second `get -o` or `restore` called a corrupt file verified](get-after-failed-sync.md)
- [`--offset 8.2MB` and `--length 8.2MB` were a byte off](get-decimal-range.md)
- [`get` ignored SIGINT and SIGTERM while its pipe was full](get-ignores-signals.md)
- [`get` stayed with a slow holder while a fast one was idle](get-slow-winner.md)
- [`get -o` replaced a link to standard output](get-to-stdout-link.md)
- [A bulletin that only a liar had left a client with none](hidden-bulletin.md)
- [A mirror replaced its bulletin with an older one](mirror-bulletin-goes-back.md)
- [Damage to the files that a mirror opens by was never mended](mirror-cannot-open.md)
- [One early run let a mirror into an auditor's folder](mirror-enters-new-auditors-folder.md)
- [A mirror gave no proofs in a site that answers every path with its front page](mirror-in-app-site.md)
- [`mirror` deleted a running auditor's verdicts](mirror-in-auditors-folder.md)
- [`mirror` deleted a folder named `staged` in its target](mirror-into-site.md)
- [`mirror --follow` never mended its genesis or explorer](mirror-never-mends-genesis.md)
- [A mirror kept damaged files and holes, and reported nothing missing](mirror-never-mends.md)
- [`mirror` took an auditor's data folder, and pruned its catalog](mirror-pruned-auditors-catalog.md)
- [Mirrors kept three faults that auditors had been cured of](mirror-repeats-auditors-faults.md)
- [History was called absent without the word of the server that had it](named-server-unheard.md)
- [With no server or a late verdict, `mirror` and `verdict` could report success](offline-looks-fresh.md)
- [An old bulletin outran a new one that came slowly](old-bulletin-outran-new.md)
- [Clients of the first release cannot read tables of rules 3](old-clients-and-rules-3.md)
- [The TypeScript verifier accepted an old mesh again after it was founded anew](old-mesh-returns-in-typescript.md)
- [After a mesh was founded anew, the old one's verdicts were accepted again](old-mesh-returns.md)
- [Liars kept a client on the last verdict, if its clock was slow or a cutoff had just passed](one-answer-believed.md)
- [Readers of a dead holder waited for trials whose results were ignored](outdated-trials.md)
- [An inspection of one stripe held up a gateway's other stripes](pause-held-up-other-stripes.md)
- [A daemon whose clock had stood still could follow a retired quorum](paused-daemon-follows-retired-keys.md)
- [A paused gateway hung another with the same state folder](paused-lock.md)
- [A daemon with a wrong clock took the first head that it was given](poll-takes-first-head.md)
- [`get PATH` failed when a neighbour in its stripe was withdrawn](read-died-with-its-stripe.md)
- [The gateway's readers starved each other on a slow line](readers-starve.md)
- [A client that had checked the handover was stranded when the whole roster was replaced](roster-strands-client.md)
- [A search or the archive's word still allowed a second root](search-and-word-ended-early.md)
- [A new client took an old verdict for the latest](search-by-old-roster.md)
- [A stale answer, or a slow one, kept auditors and clients from the newest verdict](search-cut-short.md)
- [A chosen server could redirect a client to any address](server-redirects.md)
- [A holder that kept claiming short pauses held a read for 32 s](short-pauses-held-a-read.md)
- [A short read that was asked for again gave its first bytes twice](short-read-written-twice.md)
- [Silent auditors kept a search from asking the rest](silent-auditors-hid-the-rest.md)
- [Readers of one slow stripe held up a gateway's other stripes](slow-stripe-held-up-others.md)
- [A read never ended if holders fell silent within a cell](stalling-holders-hung-a-read.md)
- [Reads of stripes starved each other on a slow line, and took twice a gateway's memory](stripe-readers-starved-each-other.md)
- [A dripping server held the TypeScript verifier](ts-drip.md)
- [The TypeScript verifier's `latest()` went back to an older epoch](ts-goes-back.md)
- [The TypeScript verifier took geneses that Go refuses](ts-takes-bad-genesis.md)
- [A daemon or relay on a read-only disk went back after a restart](unwritable-state-goes-back.md)
