"""One member of the replicated store: etcd, Patroni and PostgreSQL under a supervisor."""
