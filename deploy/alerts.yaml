# Prometheus alert rules. docs/operating/operations.md and docs/guides/provider.md say what to do about each.
groups:
  - name: auditmesh
    rules:
      - alert: NothingScraped
        expr: absent({__name__=~"auditmesh_(provider_)?ready"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: No auditor or provider is being scraped, so no other rule here can fire. Check --metrics and the scrape job.
  - name: auditmesh-auditor
    rules:
      - alert: AuditorDown
        # The second line finds an auditor under any job name, and one whose target is gone.
        expr: |
          up{job="auditmesh"} == 0
          or on (job, instance) (max_over_time(auditmesh_ready[1d]) unless auditmesh_ready)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The auditor does not answer. While it is down it counts as one of the faulty third.
      - alert: AuditorNotReady
        expr: auditmesh_ready == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The auditor is running but takes no part. `auditmesh status` says why.
      - alert: AuditorWaitsForTheArchive
        expr: auditmesh_waits_for_word == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The auditor signs nothing until the archive runs `auditmesh archive submit`, or `auditmesh archive vouch`. `auditmesh status` says why.
      - alert: AuditorHasAProblem
        expr: auditmesh_problems > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The auditor cannot do part of its work, or a change of roster waits. `auditmesh status` says which.
      - alert: AuditorReadsLess
        expr: avg_over_time(auditmesh_challenge_share[15m]) < 0.9
        labels: {severity: warning}
        annotations:
          summary: The auditor skips challenges, because its line or NAT table cannot carry them all.
      - alert: AuditorCannotConnect
        expr: auditmesh_new_connections_failing == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The auditor's new connections fail, so none of its challenges counts. Check its line, NAT table and firewall.
      - alert: AuditorCutOff
        expr: auditmesh_cut_off == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The auditor fails to reach most providers, while other auditors reach them. Check its firewall.
      - alert: ResolverFailing
        expr: auditmesh_unresolved_zones > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The auditor's DNS resolver does not answer, so challenges of providers with names do not count.
      - alert: VerdictLate
        expr: auditmesh_verdict_late_seconds > 60
        labels: {severity: critical}
        annotations:
          summary: The next verdict is over a minute late. `auditmesh status` says why.
      - alert: VerdictThin
        expr: auditmesh_verdict_thin == 1
        labels: {severity: critical}
        annotations:
          summary: The latest verdict verified under half of the providers, so their standings are stale.
      - alert: BulletinStale
        # Auditors sign one each minute, and clients ignore one that is five minutes from their clocks.
        expr: abs(auditmesh_bulletin_age_seconds) > 180 and auditmesh_reporting_auditors > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The auditor has no recent bulletin, so clients may go on trying dead providers. `auditmesh status` says why.
      - alert: QuorumAtRisk
        # More than half of the auditors that the mesh can spare are gone.
        expr: 2 * (auditmesh_roster_auditors - auditmesh_connected_auditors) > auditmesh_roster_auditors - auditmesh_quorum_auditors
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Too few auditors are connected to leave a safe margin over the quorum.
      - alert: ClockOff
        expr: abs(auditmesh_clock_offset_seconds) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: This clock is over a second from the other auditors'. Its last slot of an epoch may be left out.
      - alert: DiskLow
        expr: auditmesh_disk_free_bytes < 2 * 1024 * 1024 * 1024
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Under 2 GiB are free. With a full disk the auditor leaves the mesh.
      - alert: DiskFailing
        # Damage that is found at start is counted before the first scrape, so it shows no increase.
        expr: |
          increase(auditmesh_disk_failures_total[15m]) > 0
          or (auditmesh_disk_failures_total > 0 and on (job, instance) time() - process_start_time_seconds < 15 * 60)
        labels: {severity: critical}
        annotations:
          summary: A write or sync failed, or a file was found damaged. The log names it.
  - name: auditmesh-provider
    rules:
      - alert: ProviderDown
        expr: up{job="auditmesh-provider"} == 0 or on (job, instance) (max_over_time(auditmesh_provider_ready[1d]) unless auditmesh_provider_ready)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The provider's daemon does not answer, so it is failing its challenges.
      - alert: ProviderNotReady
        expr: auditmesh_provider_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The provider cannot read its store, take uploads or follow the mesh. /readyz says which.
      - alert: ProviderBehind
        expr: auditmesh_provider_verdict_epochs_behind > 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The provider's latest verdict is old, so the alerts about its standing are too. Its log says why.
      - alert: ProviderDiskLow
        expr: auditmesh_provider_disk_free_bytes < 256 * 1024 * 1024 and auditmesh_provider_ready == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The provider's disk is nearly full. Uploads leave 1 GiB by default, so something else may be filling it.
      - alert: ProviderScrubBehind
        expr: auditmesh_provider_scrub_behind_seconds > 5 * 24 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The scrub is over five days behind its schedule, so damaged copies are found late.
      - alert: ProviderFailed
        expr: auditmesh_provider_failed == 1
        labels: {severity: critical}
        annotations:
          summary: The latest verdict fails this provider. `auditmesh explain NAME` says why.
      - alert: ProviderUnservedCopies
        expr: auditmesh_provider_unserved_copies > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Copies on this provider are absent or damaged, and earn nothing. Check that all of its disks are mounted.
      - alert: ProviderLostCopies
        expr: auditmesh_provider_lost_copies > 0
        labels: {severity: warning}
        annotations:
          summary: The latest verdict marks copies on this provider as lost. Check its disks.
