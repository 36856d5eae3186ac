import socket
import sys
from urllib.parse import urlsplit

import pytest

from splittune.simulation.local_cluster import LOOPBACK_HOST, reserve_shard_urls


@pytest.mark.skipif(sys.platform != "linux", reason="ports are reserved on Linux only")
def test_a_reserved_port_is_in_use_but_a_shard_can_listen_on_it():
    with reserve_shard_urls(1) as (url,):
        address = (LOOPBACK_HOST, urlsplit(url).port)
        with socket.socket() as other, pytest.raises(OSError, match="in use"):
            other.bind(address)
        with socket.create_server(address), socket.create_connection(address):
            pass
