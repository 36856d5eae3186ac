# Patroni 4.1 settings for a splittune store, the same on all three members. See docs/operating/store.md.
# Patroni can lose commits when a member returns with an old disk. `splittune store` does not.
# Install this file and member.yml in /etc/patroni/splittune/, and run `patroni /etc/patroni/splittune`.
scope: splittune

bootstrap:
  initdb: [data-checksums, encoding: UTF8, locale: C]
  # Patroni reads this section only when it creates the store. Later, use `patronictl edit-config`.
  dcs:
    # All running standbys confirm each commit, so the promoted one stops a deposed primary's commits, which
    # quorum mode does not. Both are candidates, so the newer one wins and the other can follow it.
    synchronous_mode: true
    synchronous_mode_strict: true
    synchronous_node_count: 2
    # The shortest lease that Patroni allows, with loop_wait + 2 * retry_timeout <= ttl.
    ttl: 20
    loop_wait: 2
    retry_timeout: 9
    # Unconfirmed commits of several MB each must not prevent a failover.
    maximum_lag_on_failover: 268435456
    postgresql:
      # A primary that resumes after its lease can take a vacant leader key. An automatic rewind would then
      # erase the commits of its successor. So the operator rebuilds a diverged member: `patronictl reinit`.
      use_pg_rewind: false
      pg_hba:
        - hostssl all all all scram-sha-256
        - hostssl replication replicator all scram-sha-256
      parameters:
        ssl: "on"
        max_connections: 600
        max_wal_size: 2GB
        wal_keep_size: 1GB
        max_slot_wal_keep_size: 4GB
        # Commits wait for a silent synchronous standby until this expires.
        wal_sender_timeout: 10s
        # Rows of several MB are deleted within seconds.
        autovacuum_naptime: 2s
        autovacuum_vacuum_scale_factor: 0.02
        autovacuum_vacuum_cost_delay: 0
        # The DETAIL of an error can quote a row.
        log_error_verbosity: terse

postgresql:
  # Otherwise a clone first waits minutes for a checkpoint.
  basebackup: {checkpoint: fast}
