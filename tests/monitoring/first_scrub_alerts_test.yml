# Input for `promtool test rules`. It spans 14 days, so it evaluates the rules less often than alerts_test.yml.
rule_files: [../../deploy/prometheus/alerts.yml]
evaluation_interval: 1h
group_eval_order: [twinstore-integrity-times, twinstore-integrity]
tests:
  - name: a first pass is overdue after 14 days, across a gap in the samples and a change of owner
    interval: 1h
    input_series:
      - series: twinstore_volume_last_scrub_timestamp_seconds{job="twinstore", instance="a", volume="1"}
        values: 0x100
      - series: twinstore_volume_last_scrub_timestamp_seconds{job="twinstore", instance="b", volume="1"}
        values: _x110 0x240
      - series: twinstore_volume_last_scrub_timestamp_seconds{job="twinstore", instance="a", volume="2"}
        values: _x48 0x300
      - series: twinstore_disk_last_verification_timestamp_seconds{job="twinstore", disk="d1"}
        values: 0x100 _x10 0x228 1224000x5
    alert_rule_test:
      - { alertname: TwinstoreScrubOverdue, eval_time: 336h, exp_alerts: [] }
      - { alertname: TwinstoreVerificationOverdue, eval_time: 336h, exp_alerts: [] }
      - alertname: TwinstoreScrubOverdue
        eval_time: 339h
        exp_alerts:
          - exp_labels: { job: twinstore, severity: warning }
            exp_annotations: { summary: "1 volumes have not been scrubbed for 14 days" }
      - alertname: TwinstoreVerificationOverdue
        eval_time: 339h
        exp_alerts:
          - exp_labels: { job: twinstore, disk: d1, severity: warning }
            exp_annotations: { summary: "The checksums of d1 have not been verified for 14 days" }
      - { alertname: TwinstoreVerificationOverdue, eval_time: 341h, exp_alerts: [] }
