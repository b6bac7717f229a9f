# Example alert rules, for the scrape job "privmm" of docs/operations.md.
groups:
  - name: privmm
    rules:
      - alert: PrivmmCoordinatorDown
        expr: up{job="privmm"} == 0
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped. Stop no other coordinator."
      - alert: PrivmmNoJobCanRun
        expr: max(privmm_can_run_jobs) == 0 and max(privmm_backlog_macs) > 0
        for: 5m
        annotations:
          summary: "Work waits, and no job can run. privmm cluster status names the cause."
      - alert: PrivmmBacklogLong
        expr: max(privmm_backlog_seconds) > 12 * 3600
        for: 15m
        annotations:
          summary: "At the present speed, the backlog outlasts the default deadline of 12 hours. Add workers."
      - alert: PrivmmBatchFailed
        expr: max(privmm_unresolved_batches) > 0
        annotations:
          summary: "A batch has failed or stopped, and has no rerun. privmm cluster status gives the causes."
      - alert: PrivmmShardCutOff
        expr: 2 * privmm_shard_workers < privmm_usable_workers
        for: 5m
        annotations:
          summary: "Most workers do not reach a shard of {{ $labels.instance }}. Check its ports."
      - alert: PrivmmSharingHoldersExceedFleet
        expr: max(privmm_max_sharing_holders) > 1.2 * max(privmm_usable_workers) and max(privmm_full_sharing_sets) > 0 and max(privmm_backlog_macs) > 0
        for: 15m
        annotations:
          summary: "A sharing has reached its holder limit, and many holders are gone. They still count toward T, and new workers cannot use it."
      - alert: PrivmmUnderReplicated
        expr: max(privmm_under_replicated_chunks) > 0
        for: 15m
        annotations:
          summary: "Some chunks have fewer than two copies."
      - alert: PrivmmDiskLow
        expr: privmm_disk_free_bytes / privmm_disk_size_bytes < 0.15
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} has less than 15% of its disk free."
      - alert: PrivmmCertificateExpiring
        expr: privmm_certificate_expiry_timestamp_seconds{role!="worker"} - time() < 30 * 86400
        annotations:
          summary: "The {{ $labels.role }} certificate at {{ $labels.instance }} expires within 30 days."
      - alert: PrivmmWorkerCertificateExpiring
        expr: min(privmm_certificate_expiry_timestamp_seconds{role="worker"}) - time() < 4 * 3600
        for: 15m
        annotations:
          summary: "An active worker's certificate expires within 4 hours. Run privmm worker reconcile."
      - alert: PrivmmMixedVersions
        expr: count(count by (version, worker_protocol) (privmm_build_info)) > 1
        for: 15m
        annotations:
          summary: "The coordinators run different versions."
