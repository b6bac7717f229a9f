# Example alert rules, for the scrape job "privmm" of docs/operations.md.
groups:
  - name: privmm
    rules:
      - alert: PrivmmCoordinatorDown
        expr: up{job="privmm"} == 0
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped. Stop no other coordinator."
      - alert: PrivmmTooFewWorkers
        expr: max(privmm_workers{state="active"}) < 2 * max(privmm_collusion_threshold) + 1 and max(privmm_jobs{state=~"queued|running"}) > 0
        for: 5m
        annotations:
          summary: "Jobs wait, and fewer than 2T + 1 workers are active."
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
        expr: count(count by (version) (privmm_build_info)) > 1
        for: 15m
        annotations:
          summary: "The coordinators run different versions."
