# Scrapes the validator on this machine, at the address that a new folder has in `metrics_listen`.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: troth
    static_configs:
      - targets: ["127.0.0.1:7475"]
