"""A Kubernetes control plane on loopback, without nodes."""

import contextlib
import json
import secrets
import subprocess
from urllib.parse import urlsplit

from splittune.processes import exit_with_parent
from splittune.run.certificates import create_authority, issue_server_certificate
from splittune.simulation.local_cluster import reserve_shard_urls
from tests.polling import wait_until
from tests.programs import find_program


def run_program(name, *arguments, **options):
    command = [find_program(name), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False, **options)


def write_credentials(directory, server_url):
    authority, authority_key = create_authority()
    certificate, key = issue_server_certificate(authority, authority_key, ["127.0.0.1"])
    token = secrets.token_hex(16)
    cluster = {"server": server_url, "certificate-authority": str(directory / "authority.pem")}
    configuration = {
        "apiVersion": "v1",
        "kind": "Config",
        "clusters": [{"name": "local", "cluster": cluster}],
        "users": [{"name": "local", "user": {"token": token}}],
        "contexts": [{"name": "local", "context": {"cluster": "local", "user": "local"}}],
        "current-context": "local",
    }
    for name, text in {
        "authority.pem": authority,
        "certificate.pem": certificate,
        "key.pem": key,
        "tokens.csv": f"{token},local,local,system:masters\n",
        "kubeconfig": json.dumps(configuration),
    }.items():
        (directory / name).write_text(text)


@contextlib.contextmanager
def start_control_plane(directory):
    """Yield the path of a kubeconfig file. The controllers create pods, which nothing runs."""
    kubeconfig_path = directory / "kubeconfig"
    with reserve_shard_urls(3) as urls, contextlib.ExitStack() as stack:

        def start_program(name, *arguments):
            log_file = stack.enter_context((directory / f"{name}.log").open("w"))
            process = subprocess.Popen(
                [find_program(name), *arguments], cwd=directory, stderr=log_file, preexec_fn=exit_with_parent
            )
            stack.callback(process.wait)
            stack.callback(process.kill)

        server_url = urls[0]
        client_url, peer_url = (url.replace("https:", "http:") for url in urls[1:])
        write_credentials(directory, server_url)
        start_program(
            "etcd",
            f"--listen-client-urls={client_url}",
            f"--advertise-client-urls={client_url}",
            f"--listen-peer-urls={peer_url}",
        )
        start_program(
            "kube-apiserver",
            f"--etcd-servers={client_url}",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            f"--secure-port={urlsplit(server_url).port}",
            "--tls-cert-file=certificate.pem",
            "--tls-private-key-file=key.pem",
            "--token-auth-file=tokens.csv",
            "--service-account-issuer=local",
            "--service-account-key-file=certificate.pem",
            "--service-account-signing-key-file=key.pem",
        )
        readiness = ("--kubeconfig", kubeconfig_path, "get", "--raw", "/readyz")
        wait_until(lambda: run_program("kubectl", *readiness).returncode == 0)
        start_program(
            "kube-controller-manager",
            f"--kubeconfig={kubeconfig_path}",
            "--leader-elect=false",
            "--secure-port=0",
        )
        yield kubeconfig_path
