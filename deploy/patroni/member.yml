# The settings of one member. Replace the names, paths and passwords, and let only `postgres` read the file.
name: store-a

etcd3:
  hosts: etcd-a.example.com:2379,etcd-b.example.com:2379,etcd-c.example.com:2379

restapi:
  listen: store-a.example.com:8008
  connect_address: store-a.example.com:8008
  authentication: {username: patroni, password: REPLACE}

postgresql:
  listen: 0.0.0.0:5432
  connect_address: store-a.example.com:5432
  data_dir: /var/lib/postgresql/splittune
  bin_dir: /usr/lib/postgresql/15/bin
  authentication:
    superuser: {username: postgres, password: REPLACE}
    replication: {username: replicator, password: REPLACE}
  parameters:
    shared_buffers: 4GB
    ssl_cert_file: /etc/patroni/certificate.pem
    ssl_key_file: /etc/patroni/key.pem
