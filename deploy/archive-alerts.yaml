# Prometheus alert rules for `auditmesh repair --follow`, scraped as job auditmesh-archive.
groups:
  - name: auditmesh-archive
    rules:
      - alert: RepairDown
        expr: up{job="auditmesh-archive"} == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The archive's service does not answer. Restart it, or take over on another machine.
      - alert: RepairNotScraped
        expr: absent(up{job="auditmesh-archive"})
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Prometheus knows of no archive service, so none of these alerts can fire.
      - alert: AnotherFolderSigns
        expr: increase(auditmesh_archive_catch_ups_total[1h]) > 0 and min_over_time(auditmesh_archive_standby[1h]) == 0
        labels: {severity: warning}
        annotations:
          summary: Another folder signed while this service was in charge. `auditmesh archive changes` says with which key. If it is not yours, that key is stolen.
      - alert: ItemsDropped
        expr: increase(auditmesh_archive_dropped_items_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: Items were dropped. `auditmesh archive changes` says by which key. If that was not you, run `auditmesh archive undo` within a week.
      - alert: ArchiveShrank
        expr: sum by (job, instance) (auditmesh_archive_items) < 0.99 * max_over_time(sum by (job, instance) (auditmesh_archive_items)[1d:5m]) - 10
        labels: {severity: critical}
        annotations:
          summary: The archive has lost over 1% of its items within a day. If you did not drop them, run `auditmesh archive undo` within a week.
      - alert: FewerCopiesWanted
        expr: auditmesh_archive_wanted_copies < max_over_time(auditmesh_archive_wanted_copies[1d])
        labels: {severity: critical}
        annotations:
          summary: The archive wants fewer copies than it did, so repair releases the rest. If that was not you, run `auditmesh archive undo` within a week.
      - alert: PayeesChanged
        expr: increase(auditmesh_archive_new_payees_total[1d]) > 20
        labels: {severity: critical}
        annotations:
          summary: Many providers have new payees. If they did not ask for that, a key is stolen; run `auditmesh archive undo` before you pay.
      - alert: ItemsWithNoCopy
        expr: auditmesh_archive_items{good_copies="0"} > (auditmesh_archive_items_being_placed or 0 * auditmesh_archive_items)
        labels: {severity: critical}
        annotations:
          summary: Items have no good copy. `auditmesh repair status` names them; import their files again if you have them.
      - alert: FilesStayUnplaced
        expr: auditmesh_archive_items_unplaced > 0 and changes(auditmesh_archive_items_unplaced[1h]) == 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: Imported files have had no copy for a day. Run `auditmesh archive place` where they were imported, or drop them.
      - alert: StripesUnreadable
        expr: auditmesh_archive_stripes_unreadable > 0
        labels: {severity: critical}
        annotations:
          summary: Too few holders serve some stripes. `auditmesh repair status` names them.
      - alert: StripesWaitForRebuilding
        expr: auditmesh_archive_stripes_to_rebuild > 0.01 * auditmesh_archive_stripes
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: Over 1% of the stripes have waited a day for new shards. The service's log says why; add homes, room or workers.
      - alert: ItemsDownToOneCopy
        expr: auditmesh_archive_items{good_copies="1"} > (auditmesh_archive_items_being_placed or 0 * auditmesh_archive_items)
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: Items have one good copy. `auditmesh repair status` names them.
      - alert: CopiesLost
        expr: auditmesh_archive_lost_copies > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: Lost copies have not been replaced. Add room, or raise --max-bytes.
      - alert: ProviderFailing
        expr: auditmesh_archive_provider_failed_epochs >= 3
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.provider }} keeps failing, and still has copies. `auditmesh explain` says why.'
      - alert: RepairIncomplete
        expr: auditmesh_archive_repair_incomplete == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Repairs fail, or do not reach the auditors. The log says why.
      - alert: RequestsUnanswered
        expr: auditmesh_archive_requests_failing == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Providers cannot join, move or leave. The service's log says why; check that the reception runs.
      - alert: RepairStuck
        expr: auditmesh_archive_items_to_repair > auditmesh_archive_items_unplaced and changes(auditmesh_archive_items_to_repair[1h]) == 0
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: Items need repair, and none is being repaired. The log says why; if it does not, restart the service.
      - alert: ArchiveUnwatched
        expr: auditmesh_archive_epochs_behind > 1
        labels: {severity: critical}
        annotations:
          summary: The other figures are old, because verdicts are late or the service cannot fetch them.
      - alert: PenaltiesWait
        expr: auditmesh_archive_penalties_unsigned > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: More providers fail their inspections than the service may penalize in a day. Read 'auditmesh archive inspections'.
      - alert: InspectionsTroubled
        expr: auditmesh_archive_inspections_troubled == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Inspections count no failures, because too many providers do not answer the service. Check its line and load.
      - alert: WholeReadsOverdue
        expr: auditmesh_archive_providers_overdue > 0
        labels: {severity: warning}
        annotations:
          summary: Copies that nobody scrubs have not been read whole in time, and do not count as good.
