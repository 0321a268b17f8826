# One auditor is healthy, and each of the others has one fault.
rule_files: [../../../deploy/alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="auditmesh", instance="healthy"}', values: 1x30}
      - {series: 'auditmesh_ready{job="auditmesh", instance="healthy"}', values: 1x30}
      - {series: 'auditmesh_verdict_late_seconds{job="auditmesh", instance="healthy"}', values: 0x30}
      - {series: 'auditmesh_roster_auditors{job="auditmesh", instance="healthy"}', values: 300x30}
      - {series: 'auditmesh_quorum_auditors{job="auditmesh", instance="healthy"}', values: 201x30}
      - {series: 'auditmesh_connected_auditors{job="auditmesh", instance="healthy"}', values: 251x30}
      - {series: 'auditmesh_clock_offset_seconds{job="auditmesh", instance="healthy"}', values: 0.5x30}
      - {series: 'auditmesh_disk_free_bytes{job="auditmesh", instance="healthy"}', values: 3000000000x30}
      - {series: 'auditmesh_disk_failures_total{job="auditmesh", instance="healthy"}', values: 0x30}
      - {series: 'up{job="auditmesh", instance="AuditorDown"}', values: 0x30}
      - {series: 'auditmesh_waits_for_word{job="auditmesh", instance="healthy"}', values: 0x15 1x1 0x13}
      - {series: 'auditmesh_waits_for_word{job="auditmesh", instance="AuditorWaitsForTheArchive"}', values: 1x30}
      - {series: 'auditmesh_ready{job="auditmesh", instance="AuditorNotReady"}', values: 0x30}
      - {series: 'auditmesh_verdict_late_seconds{job="auditmesh", instance="VerdictLate"}', values: 0+60x30}
      - {series: 'auditmesh_problems{job="auditmesh", instance="healthy"}', values: 0x15 1x5 0x10}
      - {series: 'auditmesh_problems{job="auditmesh", instance="AuditorHasAProblem"}', values: 1x30}
      - {series: 'auditmesh_bulletin_age_seconds{job="auditmesh", instance="healthy"}', values: 60x30}
      - {series: 'auditmesh_reporting_auditors{job="auditmesh", instance="healthy"}', values: 251x30}
      - {series: 'auditmesh_bulletin_age_seconds{job="auditmesh", instance="BulletinStale"}', values: 0+60x30}
      - {series: 'auditmesh_reporting_auditors{job="auditmesh", instance="BulletinStale"}', values: 200x30}
      - {series: 'auditmesh_bulletin_age_seconds{job="auditmesh", instance="without a seat"}', values: 0+60x30}
      - {series: 'auditmesh_reporting_auditors{job="auditmesh", instance="without a seat"}', values: 0x30}
      - {series: 'auditmesh_verdict_thin{job="auditmesh", instance="healthy"}', values: 0x30}
      - {series: 'auditmesh_verdict_thin{job="auditmesh", instance="VerdictThin"}', values: 1x30}
      - {series: 'auditmesh_challenge_share{job="auditmesh", instance="healthy"}', values: 1x15 0.7x2 1x12}
      - {series: 'auditmesh_challenge_share{job="auditmesh", instance="AuditorReadsLess"}', values: 0.7x30}
      - {series: 'auditmesh_new_connections_failing{job="auditmesh", instance="healthy"}', values: 0x17 1x2 0x10}
      - {series: 'auditmesh_new_connections_failing{job="auditmesh", instance="AuditorCannotConnect"}', values: 1x30}
      - {series: 'auditmesh_cut_off{job="auditmesh", instance="healthy"}', values: 0x30}
      - {series: 'auditmesh_cut_off{job="auditmesh", instance="AuditorCutOff"}', values: 1x30}
      - {series: 'auditmesh_unresolved_zones{job="auditmesh", instance="healthy"}', values: 0x30}
      - {series: 'auditmesh_unresolved_zones{job="auditmesh", instance="ResolverFailing"}', values: 2x30}
      - {series: 'auditmesh_ready{job="mine", instance="under another job name"}', values: 1x10 stale}
      - {series: 'auditmesh_clock_offset_seconds{job="auditmesh", instance="ClockOff"}', values: -3x30}
      - {series: 'auditmesh_disk_free_bytes{job="auditmesh", instance="DiskLow"}', values: 1000000000x30}
      - {series: 'auditmesh_disk_failures_total{job="auditmesh", instance="DiskFailing"}', values: 0x15 1x15}
      - {series: 'auditmesh_roster_auditors{job="auditmesh", instance="QuorumAtRisk"}', values: 300x30}
      - {series: 'auditmesh_quorum_auditors{job="auditmesh", instance="QuorumAtRisk"}', values: 201x30}
      - {series: 'auditmesh_connected_auditors{job="auditmesh", instance="QuorumAtRisk"}', values: 250x30}
      - {series: 'auditmesh_disk_failures_total{job="auditmesh", instance="damaged at start"}', values: 1x30}
      - {series: 'process_start_time_seconds{job="auditmesh", instance="damaged at start"}', values: 0x14 900x15}
      - {series: 'auditmesh_disk_failures_total{job="auditmesh", instance="damaged long ago"}', values: 1x30}
      - {series: 'process_start_time_seconds{job="auditmesh", instance="damaged long ago"}', values: 0x30}
      - {series: 'process_start_time_seconds{job="auditmesh", instance="healthy"}', values: 0x14 900x15}
      - {series: 'up{job="auditmesh-provider", instance="healthy"}', values: 1x30}
      - {series: 'auditmesh_provider_ready{job="auditmesh-provider", instance="healthy"}', values: 1x30}
      - {series: 'auditmesh_provider_failed{job="auditmesh-provider", instance="healthy"}', values: 0x30}
      - {series: 'auditmesh_provider_lost_copies{job="auditmesh-provider", instance="healthy"}', values: 0x30}
      - {series: 'auditmesh_provider_verdict_epochs_behind{job="auditmesh-provider", instance="healthy"}', values: 2x30}
      - {series: 'auditmesh_provider_disk_free_bytes{job="auditmesh-provider", instance="healthy"}', values: 1e9x30}
      - {series: 'auditmesh_provider_ready{job="other", instance="provider under another job"}', values: 1x5 stale}
      - {series: 'auditmesh_provider_verdict_epochs_behind{job="auditmesh-provider", instance="ProviderBehind"}', values: 4x30}
      - {series: 'auditmesh_provider_ready{job="auditmesh-provider", instance="ProviderDiskLow"}', values: 1x30}
      - {series: 'auditmesh_provider_disk_free_bytes{job="auditmesh-provider", instance="ProviderDiskLow"}', values: 1e6x30}
      - {series: 'up{job="auditmesh-provider", instance="ProviderDown"}', values: 0x30}
      - {series: 'auditmesh_provider_ready{job="auditmesh-provider", instance="ProviderNotReady"}', values: 0x30}
      - {series: 'auditmesh_provider_failed{job="auditmesh-provider", instance="ProviderFailed"}', values: 1x30}
      - {series: 'auditmesh_provider_lost_copies{job="auditmesh-provider", instance="ProviderLostCopies"}', values: 2x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="AuditorDown", instance="AuditorDown"}', value: 1}
          - {labels: '{alertname="AuditorNotReady", instance="AuditorNotReady"}', value: 1}
          - {labels: '{alertname="AuditorWaitsForTheArchive", instance="AuditorWaitsForTheArchive"}', value: 1}
          - {labels: '{alertname="AuditorHasAProblem", instance="AuditorHasAProblem"}', value: 1}
          - {labels: '{alertname="AuditorReadsLess", instance="AuditorReadsLess"}', value: 1}
          - {labels: '{alertname="AuditorCannotConnect", instance="AuditorCannotConnect"}', value: 1}
          - {labels: '{alertname="AuditorCutOff", instance="AuditorCutOff"}', value: 1}
          - {labels: '{alertname="ResolverFailing", instance="ResolverFailing"}', value: 1}
          - {labels: '{alertname="AuditorDown", instance="under another job name"}', value: 1}
          - {labels: '{alertname="VerdictThin", instance="VerdictThin"}', value: 1}
          - {labels: '{alertname="BulletinStale", instance="BulletinStale"}', value: 1}
          - {labels: '{alertname="VerdictLate", instance="VerdictLate"}', value: 1}
          - {labels: '{alertname="ClockOff", instance="ClockOff"}', value: 1}
          - {labels: '{alertname="DiskLow", instance="DiskLow"}', value: 1}
          - {labels: '{alertname="DiskFailing", instance="DiskFailing"}', value: 1}
          - {labels: '{alertname="DiskFailing", instance="damaged at start"}', value: 1}
          - {labels: '{alertname="ProviderDown", instance="ProviderDown"}', value: 1}
          - {labels: '{alertname="ProviderNotReady", instance="ProviderNotReady"}', value: 1}
          - {labels: '{alertname="ProviderDown", instance="provider under another job"}', value: 1}
          - {labels: '{alertname="ProviderBehind", instance="ProviderBehind"}', value: 1}
          - {labels: '{alertname="ProviderDiskLow", instance="ProviderDiskLow"}', value: 1}
          - {labels: '{alertname="ProviderFailed", instance="ProviderFailed"}', value: 1}
          - {labels: '{alertname="ProviderLostCopies", instance="ProviderLostCopies"}', value: 1}
          - {labels: '{alertname="QuorumAtRisk", instance="QuorumAtRisk"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'up{job="node", instance="no auditmesh"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="NothingScraped"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'auditmesh_provider_ready{job="auditmesh-provider", instance="healthy"}', values: 1x90}
      - {series: 'auditmesh_provider_scrub_behind_seconds{job="auditmesh-provider", instance="healthy"}', values: 86400x90}
      - {series: 'auditmesh_provider_scrub_behind_seconds{job="auditmesh-provider", instance="ProviderScrubBehind"}', values: 500000x90}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="ProviderScrubBehind", instance="ProviderScrubBehind"}', value: 1}
