# For `promtool test rules`. In each alert's test, the cluster "faulty" must fire it and the cluster "healthy" must not.
rule_files:
  - rules.yml
tests:
  - name: lag joins the leader with each coordinator and ignores a replaced leader
    interval: 1m
    input_series:
      - {series: 'runflat_partition_high_watermark{job="a",instance="b1",topic="t",partition="0"}', values: '100'}
      - {series: 'runflat_partition_high_watermark{job="a",instance="b2",topic="t",partition="0"}', values: '90'}
      - {series: 'runflat_partition_high_watermark{job="a",instance="b2",topic="t",partition="1"}', values: '50'}
      - {series: 'runflat_group_committed_offset{job="a",instance="b3",group="g",topic="t",partition="0"}', values: '70'}
      - {series: 'runflat_group_committed_offset{job="a",instance="b3",group="g",topic="t",partition="1"}', values: '55'}
      - {series: 'runflat_group_committed_offset{job="a",instance="b1",group="h",topic="t",partition="1"}', values: '10'}
    promql_expr_test:
      - expr: runflat:group_lag:records
        eval_time: 0m
        exp_samples:
          - {labels: 'runflat:group_lag:records{job="a",group="g",topic="t"}', value: 30}
          - {labels: 'runflat:group_lag:records{job="a",group="h",topic="t"}', value: 40}

  - name: RunflatNodeDown
    interval: 1m
    input_series:
      - {series: 'up{job="healthy",instance="b1"}', values: '1x40'}
      - {series: 'runflat_node_info{job="healthy",instance="b1"}', values: '1x40'}
      - {series: 'up{job="faulty",instance="b1"}', values: '0x40'}
      - {series: 'runflat_node_info{job="faulty",instance="b1"}', values: '1 stale'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatNodeDown", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",severity="warning"}', value: 1}]

  - name: RunflatNodeNotReady
    interval: 1m
    input_series:
      - {series: 'runflat_ready{job="healthy",instance="b1"}', values: '0 0 1x38'}
      - {series: 'runflat_ready{job="faulty",instance="b1"}', values: '0x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatNodeNotReady", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",severity="warning"}', value: 1}]

  - name: RunflatNoActiveController
    interval: 1m
    input_series:
      - {series: 'runflat_node_info{job="healthy",instance="b1"}', values: '1x40'}
      - {series: 'runflat_controller_active{job="healthy",instance="c1"}', values: '1x40'}
      - {series: 'runflat_controller_active{job="healthy",instance="c2"}', values: '0x40'}
      - {series: 'runflat_node_info{job="faulty",instance="b1"}', values: '1x40'}
      - {series: 'runflat_controller_active{job="faulty",instance="c1"}', values: '1 stale'}
      - {series: 'runflat_controller_active{job="faulty",instance="c2"}', values: '0x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatNoActiveController", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",severity="critical"}', value: 1}]

  - name: RunflatMetadataCommitStalled
    interval: 1m
    input_series:
      - {series: 'runflat_metadata_oldest_uncommitted_age_seconds{job="healthy",instance="b1"}', values: '0.01x40'}
      - {series: 'runflat_metadata_oldest_uncommitted_age_seconds{job="faulty",instance="b1"}', values: '0+60x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatMetadataCommitStalled", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",severity="critical"}', value: 1}]

  - name: RunflatControllerUnreachable
    interval: 1m
    input_series:
      - {series: 'runflat_controller_connected{job="healthy",instance="b1"}', values: '1x40'}
      - {series: 'runflat_controller_connected{job="faulty",instance="b1"}', values: '0x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatControllerUnreachable", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",severity="warning"}', value: 1}]

  - name: RunflatControllerBehind
    interval: 1m
    input_series:
      - {series: 'runflat_metadata_version{job="healthy",instance="c1"}', values: '100+60x40'}
      - {series: 'runflat_metadata_version{job="healthy",instance="c2"}', values: '70+60x40'}
      - {series: 'runflat_controller_active{job="healthy",instance="c2"}', values: '0x40'}
      - {series: 'runflat_metadata_version{job="faulty",instance="c1"}', values: '100x40'}
      - {series: 'runflat_metadata_version{job="faulty",instance="c2"}', values: '99x40'}
      - {series: 'runflat_controller_active{job="faulty",instance="c2"}', values: '0x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatControllerBehind", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="c2",severity="warning"}', value: 1}]

  - name: RunflatPartitionsOffline
    interval: 1m
    input_series:
      - {series: 'runflat_cluster_partitions{job="healthy",state="offline"}', values: '0x40'}
      - {series: 'runflat_cluster_partitions{job="faulty",state="offline"}', values: '2x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatPartitionsOffline", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",severity="critical"}', value: 1}]

  - name: RunflatBrokerAwaited
    interval: 1m
    input_series:
      - {series: 'runflat_cluster_broker_awaited_partitions{job="healthy",broker="2"}', values: '0x40'}
      - {series: 'runflat_cluster_broker_awaited_partitions{job="faulty",broker="2"}', values: '2x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatBrokerAwaited", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",broker="2",severity="critical"}', value: 1}]

  - name: RunflatPartitionsUnderMinIsr
    interval: 1m
    input_series:
      - {series: 'runflat_cluster_partitions{job="healthy",state="under_min_isr"}', values: '0x40'}
      - {series: 'runflat_cluster_partitions{job="faulty",state="under_min_isr"}', values: '2x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatPartitionsUnderMinIsr", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",severity="critical"}', value: 1}]

  - name: RunflatPartitionsUnderReplicated
    interval: 1m
    input_series:
      - {series: 'runflat_cluster_partitions{job="healthy",state="under_replicated"}', values: '0x24 5x16'}
      - {series: 'runflat_cluster_partitions{job="faulty",state="under_replicated"}', values: '5x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatPartitionsUnderReplicated", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",severity="warning"}', value: 1}]

  - name: RunflatIsrFlapping
    interval: 1m
    input_series:
      - {series: 'runflat_isr_shrink_proposals_total{job="healthy",instance="b1"}', values: '0x24 300x16'}
      - {series: 'runflat_isr_shrink_proposals_total{job="faulty",instance="b1"}', values: '0+30x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatIsrFlapping", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",severity="warning"}', value: 1}]

  - name: RunflatForcedElection
    interval: 1m
    input_series:
      - {series: 'runflat_forced_elections_total{job="healthy",instance="b1"}', values: '0x40'}
      - {series: 'runflat_forced_elections_total{job="faulty",instance="b1"}', values: '0x24 1x16'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatForcedElection", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",severity="critical"}', value: 1}]

  - name: RunflatDirectoryFailed
    interval: 1m
    input_series:
      - {series: 'runflat_directory_state{job="healthy",instance="b1",directory="/data",state="failed"}', values: '0x40'}
      - {series: 'runflat_directory_state{job="faulty",instance="b1",directory="/data",state="failed"}', values: '1x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatDirectoryFailed", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",directory="/data",severity="critical"}', value: 1}]

  - name: RunflatDirectoryFull
    interval: 1m
    input_series:
      - {series: 'runflat_directory_state{job="healthy",instance="b1",directory="/data",state="full"}', values: '0x40'}
      - {series: 'runflat_directory_state{job="faulty",instance="b1",directory="/data",state="full"}', values: '1x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatDirectoryFull", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",directory="/data",severity="critical"}', value: 1}]

  - name: RunflatDirectoryDegraded
    interval: 1m
    input_series:
      - {series: 'runflat_directory_state{job="healthy",instance="b1",directory="/data",state="degraded"}', values: '0x27 1x13'}
      - {series: 'runflat_directory_state{job="faulty",instance="b1",directory="/data",state="degraded"}', values: '1x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatDirectoryDegraded", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",directory="/data",severity="warning"}', value: 1}]

  - name: RunflatDiskStalled
    interval: 1m
    input_series:
      - {series: 'runflat_disk_oldest_operation_age_seconds{job="healthy",instance="b1",directory="/data",operation="wal_write"}', values: '2x40'}
      - {series: 'runflat_disk_oldest_operation_age_seconds{job="faulty",instance="b1",directory="/data",operation="wal_write"}', values: '0+60x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatDiskStalled", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",directory="/data",severity="warning"}', value: 1}]

  - name: RunflatDiskSpaceLow
    interval: 1m
    input_series:
      - {series: 'runflat_disk_usable_bytes{job="healthy",instance="b1",directory="/data"}', values: '20x40'}
      - {series: 'runflat_disk_capacity_bytes{job="healthy",instance="b1",directory="/data"}', values: '100x40'}
      - {series: 'runflat_disk_usable_bytes{job="faulty",instance="b1",directory="/data"}', values: '10x40'}
      - {series: 'runflat_disk_capacity_bytes{job="faulty",instance="b1",directory="/data"}', values: '100x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatDiskSpaceLow", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",directory="/data",severity="warning"}', value: 1}]

  - name: RunflatDataDamaged
    interval: 1m
    input_series:
      - {series: 'runflat_storage_damage_total{job="healthy",instance="b1",kind="synced_data_lost"}', values: '1x40'}
      - {series: 'runflat_storage_damage_total{job="faulty",instance="b1",kind="synced_data_lost"}', values: '_x24 1x16'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatDataDamaged", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",severity="warning"}', value: 1}]

  - name: RunflatDamageUnrepaired
    interval: 1m
    input_series:
      - {series: 'runflat_directory_damaged_replicas{job="healthy",instance="b1",directory="/data"}', values: '0x24 1x16'}
      - {series: 'runflat_directory_damaged_replicas{job="faulty",instance="b1",directory="/data"}', values: '1x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatDamageUnrepaired", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",directory="/data",severity="critical"}', value: 1}]

  - name: RunflatWritesDeferred
    interval: 1m
    input_series:
      - {series: 'runflat_directory_deferral_level{job="healthy",instance="b1",directory="/data"}', values: '1x10 0x30'}
      - {series: 'runflat_directory_deferral_level{job="faulty",instance="b1",directory="/data"}', values: '1x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatWritesDeferred", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",directory="/data",severity="warning"}', value: 1}]

  - name: RunflatFilesQuarantined
    interval: 1m
    input_series:
      - {series: 'runflat_directory_quarantined_files{job="healthy",instance="b1",directory="/data"}', values: '9x10 0x30'}
      - {series: 'runflat_directory_quarantined_files{job="faulty",instance="b1",directory="/data"}', values: '9x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatFilesQuarantined", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",directory="/data",severity="warning"}', value: 1}]

  - name: RunflatRecordsLost
    interval: 1m
    input_series:
      - {series: 'runflat_lost_ranges_total{job="healthy",instance="b1"}', values: '1x40'}
      - {series: 'runflat_lost_ranges_total{job="faulty",instance="b1"}', values: '0x24 1x16'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatRecordsLost", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",severity="critical"}', value: 1}]

  - name: RunflatMemoryBudgetHigh
    interval: 1m
    input_series:
      - {series: 'runflat_directory_pinned_bytes{job="healthy",instance="b1",directory="/data"}', values: '30x40'}
      - {series: 'runflat_directory_pinned_limit_bytes{job="healthy",instance="b1",directory="/data"}', values: '100x40'}
      - {series: 'runflat_directory_pinned_bytes{job="faulty",instance="b1",directory="/data"}', values: '90x40'}
      - {series: 'runflat_directory_pinned_limit_bytes{job="faulty",instance="b1",directory="/data"}', values: '100x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatMemoryBudgetHigh", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",directory="/data",severity="warning"}', value: 1}]

  - name: RunflatCommitLatencyHigh
    interval: 1m
    input_series:
      - {series: 'runflat_commit_duration_seconds_bucket{job="healthy",instance="b1",le="0.05"}', values: '0+100x40'}
      - {series: 'runflat_commit_duration_seconds_bucket{job="healthy",instance="b1",le="+Inf"}', values: '0+100x40'}
      - {series: 'runflat_commit_duration_seconds_bucket{job="healthy",instance="b1",le="10.0"}', values: '0+100x40'}
      - {series: 'runflat_commit_duration_seconds_bucket{job="faulty",instance="b1",le="0.05"}', values: '0+90x40'}
      - {series: 'runflat_commit_duration_seconds_bucket{job="faulty",instance="b1",le="+Inf"}', values: '0+100x40'}
      - {series: 'runflat_commit_duration_seconds_bucket{job="faulty",instance="b1",le="10.0"}', values: '0+100x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatCommitLatencyHigh", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",severity="warning"}', value: 1}]

  - name: RunflatEventLoopDelayHigh
    interval: 1m
    input_series:
      - {series: 'runflat_event_loop_delay_seconds_bucket{job="healthy",instance="b1",le="0.05"}', values: '0+100x40'}
      - {series: 'runflat_event_loop_delay_seconds_bucket{job="healthy",instance="b1",le="+Inf"}', values: '0+100x40'}
      - {series: 'runflat_event_loop_delay_seconds_bucket{job="healthy",instance="b1",le="10.0"}', values: '0+100x40'}
      - {series: 'runflat_event_loop_delay_seconds_bucket{job="faulty",instance="b1",le="0.05"}', values: '0+90x40'}
      - {series: 'runflat_event_loop_delay_seconds_bucket{job="faulty",instance="b1",le="+Inf"}', values: '0+100x40'}
      - {series: 'runflat_event_loop_delay_seconds_bucket{job="faulty",instance="b1",le="10.0"}', values: '0+100x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatEventLoopDelayHigh", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",severity="warning"}', value: 1}]

  - name: RunflatWritesRefused
    interval: 1m
    input_series:
      - {series: 'runflat_produce_errors_total{job="healthy",instance="b1",error="NOT_ENOUGH_REPLICAS"}', values: '0x40'}
      - {series: 'runflat_produce_errors_total{job="healthy",instance="b1",error="NOT_LEADER_OR_FOLLOWER"}', values: '0+5x40'}
      - {series: 'runflat_produce_errors_total{job="faulty",instance="b1",error="NOT_ENOUGH_REPLICAS"}', values: '0+5x40'}
      - {series: 'runflat_produce_errors_total{job="faulty",instance="b1",error="NOT_LEADER_OR_FOLLOWER"}', values: '0x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatWritesRefused", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",severity="critical"}', value: 1}]

  - name: RunflatConsumerLagGrowing
    interval: 1m
    input_series:
      - {series: 'runflat_partition_high_watermark{job="healthy",instance="b1",topic="events",partition="0"}', values: '1000000+10000x40'}
      - {series: 'runflat_group_committed_offset{job="healthy",instance="b2",group="billing",topic="events",partition="0"}', values: '0+20000x40'}
      - {series: 'runflat_partition_high_watermark{job="faulty",instance="b1",topic="events",partition="0"}', values: '1000000+10000x40'}
      - {series: 'runflat_group_committed_offset{job="faulty",instance="b2",group="billing",topic="events",partition="0"}', values: '0+5000x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatConsumerLagGrowing", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",group="billing",topic="events",severity="warning"}', value: 1}]

  - name: RunflatOpenFilesHigh
    interval: 1m
    input_series:
      - {series: 'process_open_fds{job="healthy",instance="b1"}', values: '10x40'}
      - {series: 'process_max_fds{job="healthy",instance="b1"}', values: '100x40'}
      - {series: 'runflat_ready{job="healthy",instance="b1"}', values: '1x40'}
      - {series: 'process_open_fds{job="faulty",instance="b1"}', values: '90x40'}
      - {series: 'process_max_fds{job="faulty",instance="b1"}', values: '100x40'}
      - {series: 'runflat_ready{job="faulty",instance="b1"}', values: '1x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatOpenFilesHigh", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",severity="warning"}', value: 1}]

  - name: RunflatBrokerImpaired
    interval: 1m
    input_series:
      - {series: 'runflat_cluster_broker_impaired{job="healthy",instance="c1",broker="2",cause="slow_network"}', values: '0x25 1 0x14'}
      - {series: 'runflat_cluster_broker_impaired{job="faulty",instance="c1",broker="2",cause="slow_network"}', values: '1x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatBrokerImpaired", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",broker="2",cause="slow_network",severity="warning"}', value: 1}]

  - name: RunflatClockSkew
    interval: 1m
    input_series:
      - {series: 'runflat_clock_skew_seconds{job="healthy",instance="b1",node="controller-1"}', values: '0.1x40'}
      - {series: 'runflat_clock_skew_seconds{job="faulty",instance="b1",node="controller-1"}', values: '-60x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatClockSkew", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",node="controller-1",severity="warning"}', value: 1}]

  - name: RunflatRetentionPaused
    interval: 1m
    input_series:
      - {series: 'runflat_retention_paused{job="healthy",instance="b1",reason="no_lease"}', values: '0x20 1x10 0x10'}
      - {series: 'runflat_retention_paused{job="faulty",instance="b1",reason="no_lease"}', values: '1x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatRetentionPaused", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",reason="no_lease",severity="warning"}', value: 1}]

  - name: RunflatRemoteStoreUnavailable
    interval: 1m
    input_series:
      - {series: 'runflat_remote_store_available{job="healthy",instance="b1"}', values: '1x6 0x3 1x10'}
      - {series: 'runflat_remote_store_available{job="faulty",instance="b1"}', values: '0x20'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatRemoteStoreUnavailable", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{job="faulty",instance="b1",severity="warning"}', value: 1}]

  - name: RunflatRemoteUploadsFallBehind
    interval: 1m
    input_series:
      - {series: 'runflat_disk_usable_bytes{job="healthy",instance="b1",directory="/data"}', values: '1000000x40'}
      - {series: 'runflat_remote_upload_backlog_bytes{job="healthy",instance="b1"}', values: '0+600x40'}
      - {series: 'runflat_disk_usable_bytes{job="faulty",instance="b1",directory="/data"}', values: '1000000x40'}
      - {series: 'runflat_remote_upload_backlog_bytes{job="faulty",instance="b1"}', values: '0+6000x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatRemoteUploadsFallBehind", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",severity="critical"}', value: 1}]

  - name: RunflatRemoteRequestsFail
    interval: 1m
    input_series:
      - {series: 'runflat_remote_requests_total{job="healthy",instance="b1",operation="delete"}', values: '0+6x30'}
      - {series: 'runflat_remote_failed_requests_total{job="healthy",instance="b1",operation="delete"}', values: '0+1x30'}
      - {series: 'runflat_remote_requests_total{job="faulty",instance="b1",operation="delete"}', values: '0+6x30'}
      - {series: 'runflat_remote_failed_requests_total{job="faulty",instance="b1",operation="delete"}', values: '0+6x30'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatRemoteRequestsFail", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{job="faulty",instance="b1",operation="delete",severity="warning"}', value: 1}]

  - name: RunflatRemoteObjectDamaged
    interval: 1m
    input_series:
      - {series: 'runflat_remote_damaged_reads_total{job="healthy",instance="b1"}', values: '2x20'}
      - {series: 'runflat_remote_damaged_reads_total{job="faulty",instance="b1"}', values: '0x10 1x10'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatRemoteObjectDamaged", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{job="faulty",instance="b1",severity="critical"}', value: 1}]

  - name: RunflatScrubOverdue
    interval: 1m
    input_series:
      - {series: 'runflat_directory_scrub_age_seconds{job="healthy",instance="b1",directory="/data"}', values: '544000+60x40'}
      - {series: 'runflat_directory_scrub_age_seconds{job="faulty",instance="b1",directory="/data"}', values: '604000+60x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatScrubOverdue", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",directory="/data",severity="warning"}', value: 1}]

  - name: RunflatCertificateExpiring
    interval: 1m
    input_series:
      - {series: 'runflat_certificate_expiry_timestamp_seconds{job="healthy",instance="b1",listener="CLIENT"}', values: '2000000x40'}
      - {series: 'runflat_certificate_expiry_timestamp_seconds{job="faulty",instance="b1",listener="CLIENT"}', values: '1000000x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatCertificateExpiring", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",listener="CLIENT",severity="warning"}', value: 1}]

  - name: RunflatMetricsIncomplete
    interval: 1m
    input_series:
      - {series: 'runflat_scrape_incomplete{job="healthy",instance="b1",reason="series_limit"}', values: '0x40'}
      - {series: 'runflat_scrape_incomplete{job="faulty",instance="b1",reason="series_limit"}', values: '1x40'}
    promql_expr_test:
      - expr: sum without (alertname, alertstate) (ALERTS{alertname="RunflatMetricsIncomplete", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="faulty",instance="b1",reason="series_limit",severity="warning"}', value: 1}]
