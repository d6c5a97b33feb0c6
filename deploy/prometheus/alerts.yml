# Alert rules for Twinstore; see monitoring.md. Use one scrape job per cluster, named twinstore or twinstore-NAME.
# Every node exports the cluster's findings, so the rules aggregate by job. runbooks.md has a section for each
# `code` label and each other alert.
groups:
  - name: twinstore-health
    rules:
      # The nodes that reach no controller quorum while another node does. They cannot tell their isolation from an
      # outage, so the rules ignore their findings.
      - record: instance:map_confirmed:isolated
        expr: twinstore_map_confirmed == 0 and on (job) twinstore_map_confirmed == 1
      - record: code:finding:max
        expr: |
          max by (job, code) ((twinstore_finding or twinstore_partial_view_finding)
            unless on (job, instance) instance:map_confirmed:isolated)
      - alert: TwinstoreCritical
        expr: code:finding:max == 3
        labels: { severity: critical }
        annotations: { summary: "Data or service is at risk: {{ $labels.code }}" }
      - alert: TwinstoreSiteDown
        expr: code:finding:max{code=~"SITE_DOWN|SITE_IMPAIRED|MIRRORING_SUSPENDED"}
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "One site serves for both: {{ $labels.code }}" }
      - alert: TwinstoreHealthUnknown
        expr: max by (job) (twinstore_health unless on (job, instance) instance:map_confirmed:isolated) == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No node has current evidence of redundancy" }
      - alert: TwinstoreDegraded
        expr: code:finding:max == 2
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Redundancy is reduced: {{ $labels.code }}" }
      - alert: TwinstoreNotice
        expr: code:finding:max{code!~"SITE_DOWN|SITE_IMPAIRED|MIRRORING_SUSPENDED"} == 1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Hardware or capacity needs attention: {{ $labels.code }}" }
      - alert: TwinstoreFailoverNotReady
        expr: max by (job) (twinstore_failover_ready) == 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "The loss of a site would stop service" }

  # Each series is the time of the last pass or, while the metric is 0 for never, the time of its first sample.
  - name: twinstore-integrity-times
    interval: 2m
    rules:
      - record: volume:scrub_baseline:timestamp_seconds
        expr: |
          max by (job, volume) (twinstore_volume_last_scrub_timestamp_seconds != 0)
            or (last_over_time(volume:scrub_baseline:timestamp_seconds[1d])
              and on (job, volume) twinstore_volume_last_scrub_timestamp_seconds)
            or max by (job, volume) (timestamp(twinstore_volume_last_scrub_timestamp_seconds))
      - record: disk:verification_baseline:timestamp_seconds
        expr: |
          (twinstore_disk_last_verification_timestamp_seconds != 0)
            or (last_over_time(disk:verification_baseline:timestamp_seconds[1d])
              and twinstore_disk_last_verification_timestamp_seconds)
            or timestamp(twinstore_disk_last_verification_timestamp_seconds)

  - name: twinstore-integrity
    rules:
      # Both limits are twice the default storage.scrub_interval_s.
      - alert: TwinstoreScrubOverdue
        expr: count by (job) (time() - volume:scrub_baseline:timestamp_seconds > 14 * 86400)
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} volumes have not been scrubbed for 14 days" }
      - alert: TwinstoreVerificationOverdue
        expr: time() - disk:verification_baseline:timestamp_seconds > 14 * 86400
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "The checksums of {{ $labels.disk }} have not been verified for 14 days" }
      - alert: TwinstoreDataQuarantined
        expr: twinstore_disk_quarantined_bytes > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.disk }} has corrupted data" }

  - name: twinstore-service
    rules:
      - alert: TwinstoreCountersRefused
        expr: |
          sum by (job) (rate(twinstore_requests_refused_total{priority="counter"}[2m]))
            > 0.01 * sum by (job) (rate(twinstore_requests_admitted_total{priority="counter"}[2m]))
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "Over 1% of counter requests get busy replies" }
      - alert: TwinstoreCountersSlow
        expr: |
          histogram_quantile(0.99,
            sum by (job, le) (rate(twinstore_request_duration_seconds_bucket{priority="counter"}[2m]))) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Counter p99 latency is over 500 ms" }
      - alert: TwinstoreCertificateExpiring
        expr: twinstore_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations: { summary: "The certificate of {{ $labels.instance }} expires within 30 days" }
      - alert: TwinstoreNodeNotScraped
        expr: up{job=~"twinstore(-.*)?"} == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Prometheus cannot scrape {{ $labels.instance }}" }
      - alert: TwinstoreClusterNotScraped
        expr: max by (job) (up{job=~"twinstore(-.*)?"}) == 0 or absent(up{job=~"twinstore(-.*)?"})
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Prometheus can scrape no node, so no other alert can fire" }
