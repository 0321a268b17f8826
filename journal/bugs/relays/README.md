# Journal: bugs/relays

<!-- Written by `go test ./journal -update`. -->

- [A cancelled leave kept an old address listed for up to an hour](cancel-keeps-old-address.md)
- [A closed relay kept a retired provider from returning](closed-relay-bars-return.md)
- [A daemon misjudged the ways to reach it](daemon-misjudged-its-ways.md)
- [`join` failed until the next verdict after the archive had replaced its relays](join-ignores-new-relays.md)
- [A long relay name made the archive's policy unreadable](long-relay-name.md)
- [A daemon that moved back stayed unlisted if it started before its network](moved-back-before-the-network.md)
- [Port mappings went stale](port-mapping-went-stale.md)
- [The reception's word alone unlisted an open port](reception-denies-open-port.md)
- [The reception's word alone changed a provider's address](reception-lists-proxy.md)
- [A refused join deleted unanswered requests](refused-join-deletes-requests.md)
- [An invitation of one use admitted two providers](rejoining-frees-a-use.md)
- [One relay slowed uploads, failed jobs, or forwarded only health checks](relay-drips.md)
- [After late verdicts, a relay dropped a leaver that auditors still challenged](relay-drops-audited-leaver.md)
- [A restarted relay forgot the roster, and failed every provider behind it](relay-forgot-roster.md)
- [Readers that hung up put a relay's rate in debt](relay-rate-in-debt.md)
- [One relay made the archive give up on a provider](relay-spoils-upload.md)
- [One relay could fail a provider while the auditors were old](relays-before-rules-5.md)
- [Relays got intact copies marked lost](relays-mark-copies-lost.md)
- [A repeated join undid later requests](repeated-join-undoes-requests.md)
- [Bugs in granting providers' requests](requests-of-providers.md)
- [A relay that restarted while the auditors were down forwarded nothing](restarted-relay-needs-auditors.md)
- [Downloads stalled a relay's tunnel on a thin line with a short queue](short-queue-stalls-tunnels.md)
- [Four small faults of relays and routers](small-faults-of-relays-and-routers.md)
- [A tunnel's 404 confirmed a forgotten daemon's admission](tunnel-confirms-admission.md)
- [A relay admitted a login with no key](zero-key-at-a-relay.md)
