# One archive is healthy, and each of the others has one fault.
rule_files: [../../../deploy/archive-alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="auditmesh-archive", instance="healthy"}', values: 1x130}
      - {series: 'auditmesh_archive_items{instance="healthy", good_copies="0"}', values: 0x130}
      - {series: 'auditmesh_archive_items{instance="healthy", good_copies="1"}', values: 0x120 5x10}
      - {series: 'auditmesh_archive_items{instance="healthy", good_copies="4"}', values: 9x130}
      - {series: 'auditmesh_archive_lost_copies{instance="healthy"}', values: 0x120 5x10}
      - {series: 'auditmesh_archive_provider_failed_epochs{instance="healthy", provider="rebooted"}', values: 2x130}
      - {series: 'auditmesh_archive_repair_incomplete{instance="healthy"}', values: 0x130}
      - {series: 'auditmesh_archive_epochs_behind{instance="healthy"}', values: 1x130}
      - {series: 'up{job="auditmesh-archive", instance="RepairDown"}', values: 0x130}
      - {series: 'auditmesh_archive_items{instance="ItemsWithNoCopy", good_copies="0"}', values: 1x130}
      - {series: 'auditmesh_archive_items{instance="ItemsDownToOneCopy", good_copies="1"}', values: 1x130}
      - {series: 'auditmesh_archive_lost_copies{instance="CopiesLost"}', values: 1x130}
      - {series: 'auditmesh_archive_provider_failed_epochs{instance="ProviderFailing", provider="attic"}', values: 3x130}
      - {series: 'auditmesh_archive_repair_incomplete{instance="RepairIncomplete"}', values: 1x130}
      - {series: 'auditmesh_archive_epochs_behind{instance="ArchiveUnwatched"}', values: 2x130}
      - {series: 'auditmesh_archive_catch_ups_total{instance="healthy"}', values: 0+1x130}
      - {series: 'auditmesh_archive_standby{instance="healthy"}', values: 1x130}
      - {series: 'auditmesh_archive_catch_ups_total{instance="AnotherFolderSigns"}', values: 0x120 1x10}
      - {series: 'auditmesh_archive_standby{instance="AnotherFolderSigns"}', values: 0x120 1x10}
      - {series: 'auditmesh_archive_items_to_repair{instance="healthy"}', values: 200-1x130}
      - {series: 'auditmesh_archive_items_to_repair{instance="RepairStuck"}', values: 7x130}
      - {series: 'auditmesh_archive_items_unplaced{instance="RepairStuck"}', values: 2x130}
      - {series: 'auditmesh_archive_items_unplaced{instance="healthy"}', values: 2x130}
      - {series: 'auditmesh_archive_items_to_repair{instance="only unplaced"}', values: 2x130}
      - {series: 'auditmesh_archive_items_unplaced{instance="only unplaced"}', values: 2x130}
      - {series: 'auditmesh_archive_dropped_items_total{instance="healthy"}', values: 0x130}
      - {series: 'auditmesh_archive_dropped_items_total{instance="ItemsDropped"}', values: 0x120 8x10}
      - {series: 'auditmesh_archive_items{instance="ArchiveShrank", good_copies="4"}', values: 5000x120 4900x10}
      - {series: 'auditmesh_archive_items{instance="ingest", good_copies="0"}', values: 7x130}
      - {series: 'auditmesh_archive_items{instance="ingest", good_copies="1"}', values: 3x130}
      - {series: 'auditmesh_archive_items_being_placed{instance="ingest", good_copies="0"}', values: 7x130}
      - {series: 'auditmesh_archive_items_being_placed{instance="ingest", good_copies="1"}', values: 3x130}
      - {series: 'auditmesh_archive_items_being_placed{instance="ItemsWithNoCopy", good_copies="0"}', values: 0x130}
      - {series: 'auditmesh_archive_new_payees_total{instance="healthy"}', values: 0x120 3x10}
      - {series: 'auditmesh_archive_new_payees_total{instance="PayeesChanged"}', values: 0x120 50x10}
      - {series: 'auditmesh_archive_wanted_copies{instance="healthy"}', values: 3x120 4x10}
      - {series: 'auditmesh_archive_wanted_copies{instance="FewerCopiesWanted"}', values: 4x120 1x10}
      - {series: 'auditmesh_archive_penalties_unsigned{instance="PenaltiesWait"}', values: 1x130}
      - {series: 'auditmesh_archive_inspections_troubled{instance="InspectionsTroubled"}', values: 1x130}
      - {series: 'auditmesh_archive_providers_overdue{instance="WholeReadsOverdue"}', values: 1x130}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 125m
        exp_samples:
          - {labels: '{alertname="RepairDown", instance="RepairDown"}', value: 1}
          - {labels: '{alertname="ItemsWithNoCopy", instance="ItemsWithNoCopy"}', value: 1}
          - {labels: '{alertname="ItemsDownToOneCopy", instance="ItemsDownToOneCopy"}', value: 1}
          - {labels: '{alertname="CopiesLost", instance="CopiesLost"}', value: 1}
          - {labels: '{alertname="ProviderFailing", instance="ProviderFailing"}', value: 1}
          - {labels: '{alertname="RepairIncomplete", instance="RepairIncomplete"}', value: 1}
          - {labels: '{alertname="ArchiveUnwatched", instance="ArchiveUnwatched"}', value: 1}
          - {labels: '{alertname="ItemsDropped", instance="ItemsDropped"}', value: 1}
          - {labels: '{alertname="ArchiveShrank", instance="ArchiveShrank"}', value: 1}
          - {labels: '{alertname="PayeesChanged", instance="PayeesChanged"}', value: 1}
          - {labels: '{alertname="FewerCopiesWanted", instance="FewerCopiesWanted"}', value: 1}
          - {labels: '{alertname="RepairStuck", instance="RepairStuck"}', value: 1}
          - {labels: '{alertname="AnotherFolderSigns", instance="AnotherFolderSigns"}', value: 1}
          - {labels: '{alertname="PenaltiesWait", instance="PenaltiesWait"}', value: 1}
          - {labels: '{alertname="InspectionsTroubled", instance="InspectionsTroubled"}', value: 1}
          - {labels: '{alertname="WholeReadsOverdue", instance="WholeReadsOverdue"}', value: 1}
  - interval: 4m
    input_series:
      - {series: 'auditmesh_archive_items_unplaced{instance="FilesStayUnplaced"}', values: 2x400}
      - {series: 'auditmesh_archive_items_unplaced{instance="ingest"}', values: 1+1x400}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="FilesStayUnplaced", alertstate="firing"})
        eval_time: 26h
        exp_samples:
          - {labels: '{instance="FilesStayUnplaced"}', value: 1}
  - interval: 1m
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="RepairNotScraped"}', value: 1}
