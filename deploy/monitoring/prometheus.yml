# The targets are those of the one-machine rehearsal in docs/operating/deployment.md. Replace them with your hosts.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: splittune-shard
    static_configs:
      - targets: ["127.0.0.21:9410", "127.0.0.22:9410"]
  - job_name: splittune-aggregator
    static_configs:
      - targets: ["127.0.0.21:9411", "127.0.0.22:9411"]
  - job_name: splittune-store
    static_configs:
      - targets: ["127.0.0.31:9412", "127.0.0.32:9412", "127.0.0.33:9412"]
