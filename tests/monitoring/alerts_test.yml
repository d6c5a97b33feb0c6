# Input for `promtool test rules`.
rule_files: [../../deploy/prometheus/alerts.yml]
evaluation_interval: 15s
group_eval_order: [twinstore-integrity-times, twinstore-integrity]
tests:
  - name: a last copy fires one alert at once, and it resolves
    interval: 15s
    input_series:
      - series: twinstore_finding{job="twinstore", instance="a", code="VOLUMES_ON_LAST_COPY"}
        values: _ 3 3 stale
      - series: twinstore_finding{job="twinstore", instance="b", code="VOLUMES_ON_LAST_COPY"}
        values: _ 3 3 stale
    alert_rule_test:
      - { alertname: TwinstoreCritical, eval_time: 0s, exp_alerts: [] }
      - alertname: TwinstoreCritical
        eval_time: 15s
        exp_alerts:
          - exp_labels: { job: twinstore, code: VOLUMES_ON_LAST_COPY, severity: critical }
            exp_annotations: { summary: "Data or service is at risk: VOLUMES_ON_LAST_COPY" }
      - { alertname: TwinstoreCritical, eval_time: 1m, exp_alerts: [] }

  - name: an isolated node's findings count only while no node has a confirmed map
    interval: 15s
    input_series:
      - series: twinstore_partial_view_finding{job="twinstore", instance="a", code="COUNTERS_NOT_SERVED"}
        values: 3x12
      - series: twinstore_health{job="twinstore", instance="a"}
        values: 0x12
      - series: twinstore_map_confirmed{job="twinstore", instance="a"}
        values: 0x12
      - series: twinstore_health{job="twinstore", instance="b"}
        values: 0x7 stale
      - series: twinstore_map_confirmed{job="twinstore", instance="b"}
        values: 1x5 0 1 stale
      - series: twinstore_map_confirmed{job="twinstore-other", instance="c"}
        values: 1x12
    alert_rule_test:
      - { alertname: TwinstoreCritical, eval_time: 0s, exp_alerts: [] }
      - alertname: TwinstoreHealthUnknown
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: twinstore, severity: critical }
            exp_annotations: { summary: "No node has current evidence of redundancy" }
      - alertname: TwinstoreCritical
        eval_time: 90s
        exp_alerts: &counters_not_served
          - exp_labels: { job: twinstore, code: COUNTERS_NOT_SERVED, severity: critical }
            exp_annotations: { summary: "Data or service is at risk: COUNTERS_NOT_SERVED" }
      - { alertname: TwinstoreCritical, eval_time: 105s, exp_alerts: [] }
      - { alertname: TwinstoreCritical, eval_time: 2m, exp_alerts: *counters_not_served }

  - name: degradation and notices must last
    interval: 15s
    input_series:
      - series: twinstore_finding{job="twinstore", instance="a", code="VOLUMES_DEGRADED"}
        values: 2x12
      - series: twinstore_finding{job="twinstore", instance="a", code="DISKS_FAILED"}
        values: 1x12
      - series: twinstore_finding{job="twinstore", instance="a", code="SITE_DOWN"}
        values: 1x12
    alert_rule_test:
      - { alertname: TwinstoreDegraded, eval_time: 1m, exp_alerts: [] }
      - { alertname: TwinstoreNotice, eval_time: 1m, exp_alerts: [] }
      - { alertname: TwinstoreSiteDown, eval_time: 30s, exp_alerts: [] }
      - { alertname: TwinstoreCritical, eval_time: 3m, exp_alerts: [] }
      - alertname: TwinstoreDegraded
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: twinstore, code: VOLUMES_DEGRADED, severity: warning }
            exp_annotations: { summary: "Redundancy is reduced: VOLUMES_DEGRADED" }
      - alertname: TwinstoreNotice
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: twinstore, code: DISKS_FAILED, severity: warning }
            exp_annotations: { summary: "Hardware or capacity needs attention: DISKS_FAILED" }
      - alertname: TwinstoreSiteDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: twinstore, code: SITE_DOWN, severity: critical }
            exp_annotations: { summary: "One site serves for both: SITE_DOWN" }

  - name: health is unknown only if no node knows it
    interval: 15s
    input_series:
      - series: twinstore_health{job="twinstore", instance="a"}
        values: 0x20
      - series: twinstore_health{job="twinstore", instance="b"}
        values: 1x8 0x12
    alert_rule_test:
      - { alertname: TwinstoreHealthUnknown, eval_time: 2m, exp_alerts: [] }
      - alertname: TwinstoreHealthUnknown
        eval_time: 4m
        exp_alerts:
          - exp_labels: { job: twinstore, severity: critical }
            exp_annotations: { summary: "No node has current evidence of redundancy" }

  - name: failover is not ready
    interval: 1m
    input_series:
      - series: twinstore_failover_ready{job="twinstore"}
        values: 1x20 0x20
    alert_rule_test:
      - { alertname: TwinstoreFailoverNotReady, eval_time: 30m, exp_alerts: [] }
      - alertname: TwinstoreFailoverNotReady
        eval_time: 37m
        exp_alerts:
          - exp_labels: { job: twinstore, severity: warning }
            exp_annotations: { summary: "The loss of a site would stop service" }

  # The test clock starts at 0, so a timestamp 335 hours old is negative.
  - name: scrubs are overdue after 14 days
    interval: 5m
    input_series:
      - series: twinstore_volume_last_scrub_timestamp_seconds{job="twinstore", volume="1"}
        values: "-1206000x40"
      - series: twinstore_volume_last_scrub_timestamp_seconds{job="twinstore", volume="2"}
        values: 1+300x40
      - series: twinstore_disk_last_verification_timestamp_seconds{job="twinstore", disk="d1"}
        values: "-1206000x40"
    alert_rule_test:
      - { alertname: TwinstoreScrubOverdue, eval_time: 110m, exp_alerts: [] }
      - { alertname: TwinstoreVerificationOverdue, eval_time: 110m, exp_alerts: [] }
      - alertname: TwinstoreScrubOverdue
        eval_time: 130m
        exp_alerts:
          - exp_labels: { job: twinstore, severity: warning }
            exp_annotations: { summary: "1 volumes have not been scrubbed for 14 days" }
      - alertname: TwinstoreVerificationOverdue
        eval_time: 130m
        exp_alerts:
          - exp_labels: { job: twinstore, disk: d1, severity: warning }
            exp_annotations: { summary: "The checksums of d1 have not been verified for 14 days" }

  - name: a disk quarantines data
    interval: 15s
    input_series:
      - series: twinstore_disk_quarantined_bytes{job="twinstore", disk="d1"}
        values: 0 4096
    alert_rule_test:
      - { alertname: TwinstoreDataQuarantined, eval_time: 0s, exp_alerts: [] }
      - alertname: TwinstoreDataQuarantined
        eval_time: 15s
        exp_alerts:
          - exp_labels: { job: twinstore, disk: d1, severity: warning }
            exp_annotations: { summary: "d1 has corrupted data" }

  - name: refused counters alert, and refused reports do not
    interval: 15s
    input_series:
      - series: twinstore_requests_admitted_total{job="twinstore", priority="counter"}
        values: 0+1000x40
      - series: twinstore_requests_refused_total{job="twinstore", priority="counter"}
        values: 0x20 50+50x20
      - series: twinstore_requests_refused_total{job="twinstore", priority="report"}
        values: 0+1000x40
    alert_rule_test:
      - { alertname: TwinstoreCountersRefused, eval_time: 5m, exp_alerts: [] }
      - alertname: TwinstoreCountersRefused
        eval_time: 9m
        exp_alerts:
          - exp_labels: { job: twinstore, severity: critical }
            exp_annotations: { summary: "Over 1% of counter requests get busy replies" }

  - name: counters turn slow
    interval: 15s
    input_series:
      - series: twinstore_request_duration_seconds_bucket{job="twinstore", priority="counter", le="0.5"}
        values: 0+100x28 2890+90x32
      - series: twinstore_request_duration_seconds_bucket{job="twinstore", priority="counter", le="1"}
        values: 0+100x61
      - series: twinstore_request_duration_seconds_bucket{job="twinstore", priority="counter", le="+Inf"}
        values: 0+100x61
    alert_rule_test:
      - { alertname: TwinstoreCountersSlow, eval_time: 7m, exp_alerts: [] }
      - alertname: TwinstoreCountersSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: twinstore, severity: warning }
            exp_annotations: { summary: "Counter p99 latency is over 500 ms" }

  - name: one node is not scraped, and then none is
    interval: 15s
    input_series:
      - series: up{job="twinstore", instance="a"}
        values: 0x30
      - series: up{job="twinstore", instance="b"}
        values: 1x16 0x14
      - series: up{job="other", instance="c"}
        values: 0x30
    alert_rule_test:
      - alertname: TwinstoreNodeNotScraped
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: twinstore, instance: a, severity: warning }
            exp_annotations: { summary: "Prometheus cannot scrape a" }
      - { alertname: TwinstoreClusterNotScraped, eval_time: 3m, exp_alerts: [] }
      - alertname: TwinstoreClusterNotScraped
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: twinstore, severity: critical }
            exp_annotations: { summary: "Prometheus can scrape no node, so no other alert can fire" }

  - name: the scrape job is missing
    interval: 15s
    input_series:
      - series: up{job="other"}
        values: 1x10
    alert_rule_test:
      - alertname: TwinstoreClusterNotScraped
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "Prometheus can scrape no node, so no other alert can fire" }
