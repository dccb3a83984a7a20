# An example configuration. Each gateway reports the whole cluster, so two targets suffice at any size.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: gridse
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: ca.crt}
    authorization: {credentials: THE_SECRET_OF_A_VIEWER_TOKEN}
    static_configs:
      - targets: ["se1.example.net:7400", "se2.example.net:7400"]
