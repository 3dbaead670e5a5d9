# An example. List every node's host and HTTP port as a target.
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: adrollup
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: ca.crt
    authorization:
      # adrollup token create --data-dir DIR --scope monitor --subject prometheus --ttl 365d
      credentials_file: monitor.token
    static_configs:
      - targets: ["us-east-1.example.com:7443", "central-1.example.com:7443"]
