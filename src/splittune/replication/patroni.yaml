# Patroni settings common to all members. The supervisor adds names, addresses, paths and credentials.
scope: splittune
log:
  deduplicate_heartbeat_logs: true
bootstrap:
  initdb: [data-checksums, {encoding: UTF8}, {locale: C}]
  # Copied to etcd when the store is created. Change it afterwards with `patronictl edit-config`.
  dcs:
    # Patroni requires loop_wait + 2 * retry_timeout <= ttl. Without patroni_launcher.py it raises ttl to 20.
    ttl: 11
    loop_wait: 1
    # A primary that gets no reply from etcd for this long demotes itself.
    retry_timeout: 5
    # A commit waits for either standby, and is never confirmed without one.
    synchronous_mode: quorum
    synchronous_mode_strict: true
    synchronous_node_count: 1
    check_timeline: true
    # The quorum decides who may be promoted. The default of 1 MiB is less than one unconfirmed row.
    maximum_lag_on_failover: 1099511627776
    # Fail over at once when PostgreSQL crashes, instead of waiting for its recovery.
    primary_start_timeout: 0
    postgresql:
      # A deposed primary is cloned again: pg_rewind copies all retained WAL, which outweighs the tables.
      use_pg_rewind: false
      # A slot would let an absent member fill the primary's disk. One that falls behind is cloned again.
      use_slots: false
      parameters:
        max_connections: 600
        wal_keep_size: 1GB
        max_wal_size: 2GB
        wal_buffers: 64MB
        wal_retrieve_retry_interval: 200ms
        wal_sender_timeout: 15s
        # Below ttl, so that the standbys have disconnected from a silent primary before the election.
        wal_receiver_timeout: 7s
        # Rows of several MB hardly compress, and are deleted within seconds.
        default_toast_compression: lz4
        autovacuum_naptime: 2s
        autovacuum_vacuum_scale_factor: 0.02
        autovacuum_vacuum_cost_delay: 0
        # With a small buffer ring, vacuum waits for a WAL flush every few pages. Ignored before PostgreSQL 16.
        vacuum_buffer_usage_limit: 256MB
        # Release the locks and connections of a client whose machine is gone.
        tcp_keepalives_idle: 5
        tcp_keepalives_interval: 2
        tcp_keepalives_count: 3
        # The DETAIL of an error can quote a row.
        log_error_verbosity: terse
        log_checkpoints: "off"
postgresql:
  basebackup: [{checkpoint: fast}]
  remove_data_directory_on_diverged_timelines: true
  pg_hba:
    - hostssl all all all scram-sha-256
    - hostssl replication replicator all scram-sha-256
  parameters:
    ssl: "on"
    unix_socket_directories: ""
watchdog:
  mode: "off"
