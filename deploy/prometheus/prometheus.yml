# An example for one cluster; see monitoring.md. Paths are relative to this file.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: twinstore
    scheme: https
    # Written by `twinstore token create monitoring --role monitor`. Such a token reads no record.
    authorization: { credentials_file: twinstore-token }
    tls_config: { ca_file: ca.pem }
    static_configs:
      # The client_address of every node.
      - targets: ["north-01.example.org:7443", "south-01.example.org:7443"]
