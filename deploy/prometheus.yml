# One Prometheus job per mesh. docs/operations.md shows how to write targets.json,
# which gives each node the labels "node", "group" and "site", and gateways.json.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: qcmesh
    file_sd_configs:
      - files: [targets.json, gateways.json]
