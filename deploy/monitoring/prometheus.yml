# A Prometheus configuration for the cluster of the sample properties files. Their metrics.listener is on loopback, so first
# set it on each node to an address that only the monitoring system reaches.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - rules.yml
scrape_configs:
  - job_name: runflat-telemetry
    static_configs:
      - targets: [b1.example.com:9404, b2.example.com:9404, b3.example.com:9404]
      - targets: [c1.example.com:9405, c2.example.com:9405, c3.example.com:9405]
