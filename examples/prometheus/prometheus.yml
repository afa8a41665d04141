# Scrapes three nodes, a Meridian service and a continuous backup. Put in your own addresses, and
# make the folder monitor/ beside this file:
#
#   blackboard access add prometheus --role monitor --all-spaces --out monitor/

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - blackboard-alerts.yml
  - meridian-alerts.yml
  - backup-alerts.yml

# The rules know a server that is down by the start of its job's name.
scrape_configs:
  - job_name: blackboard
    scheme: https
    tls_config: { ca_file: monitor/ca.pem }
    authorization: { credentials_file: monitor/token }
    static_configs:
      - targets: ["a.example.net:7101", "b.example.net:7101", "c.example.net:7101"]

  - job_name: meridian
    scheme: https
    tls_config: { ca_file: monitor/ca.pem }
    authorization: { credentials_file: monitor/token }
    static_configs:
      - targets: ["routes.example.net:7080"]

  - job_name: backup
    static_configs:
      - targets: ["backups.example.net:7190"]
