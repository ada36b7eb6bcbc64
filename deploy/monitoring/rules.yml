# Prometheus rules. They expect one scrape job per cluster, with its brokers and controllers.
groups:
  - name: runflat
    rules:
      # A partition's leader and a group's coordinator are different brokers, so Prometheus joins their series.
      - record: runflat:group_partition_lag:records
        expr: |
          clamp_min(
            max by (job, topic, partition) (runflat_partition_high_watermark)
              - on (job, topic, partition) group_right
            max by (job, group, topic, partition) (runflat_group_committed_offset),
            0)
      - record: runflat:group_lag:records
        expr: sum by (job, group, topic) (runflat:group_partition_lag:records)

      - alert: RunflatNodeDown
        expr: up == 0 and on (job) last_over_time(runflat_node_info[1d])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          description: "Check its process and log, and restart it."

      - alert: RunflatNodeNotReady
        expr: runflat_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready."
          description: "GET /ready on the node gives the reason."

      - alert: RunflatNoActiveController
        expr: count by (job) (last_over_time(runflat_node_info[1d])) unless on (job) runflat_controller_active == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller is active, so a failed leader is not replaced."
          description: "Start a majority of the controllers."

      - alert: RunflatMetadataCommitStalled
        expr: runflat_metadata_oldest_uncommitted_age_seconds > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Metadata changes on {{ $labels.instance }} do not commit."
          description: "Check the disks and the network of all controllers."

      - alert: RunflatControllerUnreachable
        expr: runflat_controller_connected == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches no active controller."
          description: "Check controller.quorum.voters and the network."

      - alert: RunflatControllerBehind
        expr: >-
          (runflat_metadata_version and runflat_controller_active == 0)
          < on (job) group_left max by (job) (runflat_metadata_version offset 2m)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not receive the metadata, so the quorum has less redundancy."
          description: "Check its log, its disk and the network to the other controllers."

      - alert: RunflatPartitionsOffline
        expr: max by (job) (runflat_cluster_partitions{state="offline"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Partitions have no leader."
          description: "Start the brokers that `runflat cluster status` lists. Force an election only if their data is lost."

      - alert: RunflatBrokerAwaited
        expr: max by (job, broker) (runflat_cluster_broker_awaited_partitions) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Partitions have no leader until broker {{ $labels.broker }} returns."
          description: "Start that broker, or restore its failed directory. If its data is lost, run the command that `runflat cluster status` prints."

      - alert: RunflatPartitionsUnderMinIsr
        expr: max by (job) (runflat_cluster_partitions{state="under_min_isr"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Partitions refuse writes, because too few replicas are in sync."
          description: "Restore the brokers and disks that `runflat cluster status` lists."

      - alert: RunflatPartitionsUnderReplicated
        expr: max by (job) (runflat_cluster_partitions{state="under_replicated"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Partitions lack an in-sync replica."
          description: "Find it with `runflat cluster status`, and restart no other broker."

      - alert: RunflatIsrFlapping
        expr: sum by (job) (rate(runflat_isr_shrink_proposals_total[5m])) > 0.1
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "Followers keep falling out of the ISR."
          description: "Look for an overloaded broker in the event loop delay and the disk latency."

      - alert: RunflatForcedElection
        expr: increase(runflat_forced_elections_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A forced election may have lost records."
          description: "Tell the owners of the topics in the controller's log."

      - alert: RunflatDirectoryFailed
        expr: max without (state) (runflat_directory_state{state="failed"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} has failed."
          description: "Replace or repair the disk, and restart the broker."

      - alert: RunflatDirectoryFull
        expr: max without (state) (runflat_directory_state{state="full"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} is full and refuses writes."
          description: "Lower the retention, delete a topic or grow the volume."

      - alert: RunflatDirectoryDegraded
        expr: max without (state) (runflat_directory_state{state="degraded"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} is too slow, and other replicas store its new records."
          description: "Check the volume's limits and errors. If it stays slow, replace it."

      - alert: RunflatDiskStalled
        expr: max without (operation) (runflat_disk_oldest_operation_age_seconds) > 30
        labels: {severity: warning}
        annotations:
          summary: "A file operation in {{ $labels.directory }} on {{ $labels.instance }} has not ended for 30 s."
          description: "Check the kernel's log and the volume."

      - alert: RunflatDiskSpaceLow
        expr: runflat_disk_usable_bytes / runflat_disk_capacity_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} has less than 15% free space."
          description: "Lower the retention, grow the volume, or add a broker and rebalance."

      - alert: RunflatDataDamaged
        expr: sum without (kind) (increase(runflat_storage_damage_total[15m]) > 0 or runflat_storage_damage_total > 0 unless runflat_storage_damage_total offset 15m)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damaged data."
          description: "It is repaired from other replicas. Check the broker's log, and replace the disk if this recurs."

      - alert: RunflatDamageUnrepaired
        expr: runflat_directory_damaged_replicas > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "Replicas in {{ $labels.directory }} on {{ $labels.instance }} have damage that is not repaired."
          description: "Start the other replicas that `runflat cluster status` lists, and replace none of their disks."

      - alert: RunflatWritesDeferred
        expr: runflat_directory_deferral_level > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} lacks the bandwidth to write small batches twice."
          description: "Deferred batches replay slowly, and are not scrubbed, until the load drops and they are sorted. Use a faster volume, more brokers or larger batches."

      - alert: RunflatFilesQuarantined
        expr: runflat_directory_quarantined_files > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} keeps files that recovery could not use."
          description: "They may be the last copy of some records, and are deleted once its replicas are in sync again. After a forced election, delete its quarantine directory when you no longer need it, and restart the broker."

      - alert: RunflatRecordsLost
        expr: increase(runflat_lost_ranges_total[15m]) > 0 or runflat_lost_ranges_total > 0 unless runflat_lost_ranges_total offset 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has found records that are damaged on every replica."
          description: "Tell the owners of the topic. The broker's log has the offsets."

      - alert: RunflatMemoryBudgetHigh
        expr: runflat_directory_pinned_bytes / runflat_directory_pinned_limit_bytes > 0.8
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Unwritten data for {{ $labels.directory }} on {{ $labels.instance }} nears its memory limit."
          description: "The disk or a follower is slower than the producers. Reduce the load, or add disks or brokers."

      - alert: RunflatCommitLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(runflat_commit_duration_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit latency of {{ $labels.instance }} is above 50 ms."
          description: "Check the event loop delay and the disk latency of this broker and its followers."

      - alert: RunflatEventLoopDelayHigh
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(runflat_event_loop_delay_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The event loops of {{ $labels.instance }} run more than 50 ms late."
          description: "Check for CPU saturation, CPU throttling and garbage collection."

      - alert: RunflatWritesRefused
        expr: sum by (job, instance) (rate(runflat_produce_errors_total{error=~"NOT_ENOUGH_REPLICAS.*|REQUEST_TIMED_OUT|KAFKA_STORAGE_ERROR"}[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing writes."
          description: "Run `runflat cluster status`, and check the memory budget."

      - alert: RunflatConsumerLagGrowing
        expr: runflat:group_lag:records > 100000 and deriv(runflat:group_lag:records[10m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} falls further behind on {{ $labels.topic }}."
          description: "Add consumers, or delete the group if it is unused."

      - alert: RunflatOpenFilesHigh
        expr: process_open_fds / process_max_fds > 0.8 and on (job, instance) runflat_ready
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of its file descriptors."
          description: "Raise LimitNOFILE, or set max.connections."

      - alert: RunflatBrokerImpaired
        expr: max by (job, broker, cause) (avg_over_time(runflat_cluster_broker_impaired[10m])) > 0.3
        labels: {severity: warning}
        annotations:
          summary: "Broker {{ $labels.broker }} is demoted for {{ $labels.cause }}."
          description: "The active controller's log has the measured delays or the unreachable peers. Check that machine's network and CPU."

      - alert: RunflatClockSkew
        expr: max by (job, node) (abs(runflat_clock_skew_seconds)) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.node }} differs from the other nodes' by {{ $value | humanizeDuration }}."
          description: "Repair its time synchronization. A wrong clock deletes nothing, but it sets LogAppendTime timestamps and the range of valid CreateTime timestamps."

      - alert: RunflatRetentionPaused
        expr: runflat_retention_paused == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Retention on {{ $labels.instance }} is paused for {{ $labels.reason }}, so its disks fill."
          description: "no_lease: restore its connection to an active controller. retained_logs: finish the recovery and delete retain.unassigned.logs. no_cluster_time: finish the upgrade."

      - alert: RunflatRemoteStoreUnavailable
        expr: runflat_remote_store_available == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the object store, so it uploads nothing and its disks fill."
          description: "Its log names the cause and the remote.storage setting to check. Uploads catch up by themselves afterwards."

      - alert: RunflatRemoteRequestsFail
        expr: rate(runflat_remote_failed_requests_total[10m]) > 0.5 * rate(runflat_remote_requests_total[10m])
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Most {{ $labels.operation }} requests of {{ $labels.instance }} to the object store fail."
          description: "Its log names the cause. Check the bucket's policy. Without list and delete requests, expired objects and deleted topics stay in the bucket."

      - alert: RunflatRemoteUploadsFallBehind
        expr: >-
          sum without (directory) (runflat_disk_usable_bytes) < 3 * 7200 * deriv(runflat_remote_upload_backlog_bytes[15m])
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "At three copies, the growth of the upload backlog on {{ $labels.instance }} fills its disks within 2 hours."
          description: "Restore the object store or its bandwidth. On a full disk, tiered topics refuse writes."

      - alert: RunflatRemoteObjectDamaged
        expr: increase(runflat_remote_damaged_reads_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found a missing, corrupt or unreadable object. Consumers stop at its records."
          description: "Its log names the object. Restore it from the bucket's versions or a backup, and remove any lifecycle rule that deletes or archives current objects."

      # A pass is paced to take at most 6.3 days, whatever the retention.
      - alert: RunflatScrubOverdue
        expr: runflat_directory_scrub_age_seconds > 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The scrub of {{ $labels.directory }} on {{ $labels.instance }} has completed no pass for {{ $value | humanizeDuration }}, so corruption can be latent."
          description: "Check that the directory is healthy and has spare bandwidth, and remove or raise storage.scrub.bytes.per.second."

      - alert: RunflatCertificateExpiring
        expr: runflat_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.listener }} on {{ $labels.instance }} expires within 14 days."
          description: "Replace the key store file. The node reloads it without a restart."

      - alert: RunflatMetricsIncomplete
        expr: runflat_scrape_incomplete == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Scrapes of {{ $labels.instance }} lack series ({{ $labels.reason }}), so consumer lag is understated."
          description: "For series_limit, raise metrics.max.series. For timeout, check the event loop delay."
