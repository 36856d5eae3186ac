"""The Helm chart: its commands as processes, and its objects on a real API server."""

import json
import secrets
import shutil
import socket
from collections import Counter
from urllib.parse import urlsplit

import pytest
import yaml

import splittune
from splittune.config.phone import PhoneSettings
from splittune.phone.history import GrantEvent
from splittune.run.directory import RunDirectory
from splittune.simulation.local_cluster import reserve_shard_urls
from tests.cluster_harness import create_messages, list_files, read_events, run_command, write_config_file
from tests.deploy.api_server import run_program, start_control_plane
from tests.deploy.local_pods import LocalPods
from tests.deploy.scraping import ROOT, scrape_samples
from tests.polling import wait_until
from tests.tiny_models import create_tiny_model

CHART_PATH = ROOT / "deploy" / "helm"
DOMAIN = "train.example.com"
VALUES = f"image=splittune,domain={DOMAIN},store.enabled=true,shard.workers=2,gateway.maxConnections=200"
SECRET_FILES = ("server/server.json", "server/key.pem", "server/certificate.pem", "phone/enrolment.secret")
SCALED_OBJECT_DEFINITION = """
apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata: {name: scaledobjects.keda.sh}
spec:
  group: keda.sh
  scope: Namespaced
  names: {kind: ScaledObject, plural: scaledobjects}
  versions:
    - {name: v1alpha1, served: true, storage: true,
       schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}
"""
"""A stand-in for KEDA's definition, which accepts any field."""

pytestmark = pytest.mark.replicated_store


def render_chart():
    result = run_program("helm", "template", "st", CHART_PATH, "--namespace", "default", "--set", VALUES)
    assert result.returncode == 0, result.stderr
    return list(yaml.safe_load_all(result.stdout))


def start_ready_pods(pods, *pod_names):
    for name in pod_names:
        pods.start_pod(name)
    for probe_name in ("startupProbe", "livenessProbe", "readinessProbe"):
        wait_until(
            lambda probe_name=probe_name: all(pods.passes_probe(name, probe_name) for name in pod_names)
        )


def start_store(pods, ports):
    """Return the store's URL. A member listens on all addresses, so each needs a port of its own."""
    for index, port in enumerate(ports):
        pods.host_replacements[f"st-store-{index}.st-store.default.svc.cluster.local:5440"] = (
            f"127.0.0.1:{port}"
        )
    (pods.get_volume_path("splittune-store") / "secret").write_text(secrets.token_hex(32))
    start_ready_pods(pods, "st-store-0", "st-store-1", "st-store-2")
    return (pods.get_volume_path("state-st-store-0") / "store" / "url").read_text().strip()


def publish_run(pods, directory, store_url):
    """Create a run, and divide its files as docs/operating/kubernetes.md does."""
    files_path = pods.get_volume_path("splittune-files")
    model_path = create_tiny_model("gpt_neox", directory / "model")
    result = run_command(
        *("init", directory / "run", "--model", model_path, "--store", store_url),
        *("--shard-url", f"https://any.{DOMAIN}", "--host", f"*.{DOMAIN}"),
        *("--config", write_config_file(directory / "settings.toml", {})),
    )
    assert result.returncode == 0, result.stderr
    shutil.copytree(model_path, files_path / "model")
    for name in ("phone", "server"):
        shutil.copytree(directory / "run" / name, files_path / "run" / name)
    for name in SECRET_FILES:
        shutil.move(files_path / "run" / name, pods.get_volume_path("splittune-run"))
    return RunDirectory(directory / "run")


def read_demand(pods):
    samples = scrape_samples(f"{pods.get_address('st-aggregator-0')}:9411")
    return samples["splittune_aggregator_demand_phones",][1]


def test_pods_scale_from_zero_and_a_phone_outlasts_its_shard(tmp_path, monkeypatch):
    with reserve_shard_urls(3) as urls, LocalPods(tmp_path / "pods", render_chart()) as pods:
        run = publish_run(pods, tmp_path, start_store(pods, [urlsplit(url).port for url in urls]))
        public_paths = list_files(pods.get_volume_path("splittune-files"))
        for secret in (run.bundle.enrolment_secret, "PRIVATE KEY", "signing_key"):
            assert not any(secret.encode() in path.read_bytes() for path in public_paths)

        resolve_host = socket.getaddrinfo

        def resolve_to_gateway(host, port, *rest, **keys):
            if host.endswith(DOMAIN):
                assert port == 443
                host, port = pods.get_address("st-gateway-0"), 8443
            return resolve_host(host, port, *rest, **keys)

        monkeypatch.setattr(socket, "getaddrinfo", resolve_to_gateway)
        monkeypatch.setenv("no_proxy", "*")
        start_ready_pods(pods, "st-aggregator-0", "st-gateway-0")
        assert read_demand(pods) == 0

        runtime = splittune.load_phone_runtime(run.phone_path)
        messages = create_messages(100)
        result = splittune.train_phone(
            runtime, messages, tmp_path / "early", PhoneSettings(max_wait_seconds=10)
        )
        assert result.retry_after_seconds > 10
        wait_until(lambda: read_demand(pods) == 1)

        start_ready_pods(pods, "st-shard-0", "st-shard-1")
        phone_path = tmp_path / "phone"
        splittune.train_phone(runtime, messages, phone_path, max_epochs=1)
        first_shard = pods.processes[read_events(phone_path, GrantEvent)[-1].shard_id]
        first_shard.terminate()
        assert first_shard.wait() == 0
        result = splittune.train_phone(runtime, messages, phone_path, max_epochs=2)
        assert result.acknowledged_step_count == result.planned_step_count > 0
        verification = run_command("verify", run.path)
        assert verification.returncode == 0, verification.stdout + verification.stderr


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ("image=splittune", "set `domain`"),
        (f"domain={DOMAIN}", "set `image`"),
        (f"{VALUES},shard.replicas=65", "shard.replicas exceeds shard.maxReplicas"),
    ],
)
def test_chart_names_a_missing_or_contradictory_value(values, message):
    result = run_program("helm", "template", "st", CHART_PATH, "--set", values)
    assert result.returncode != 0
    assert message in result.stderr


def test_api_server_admits_every_pod_under_the_restricted_policy(tmp_path):
    with start_control_plane(tmp_path) as kubeconfig_path:

        def run_client(name, *arguments, **options):
            result = run_program(name, "--kubeconfig", kubeconfig_path, *arguments, **options)
            assert result.returncode == 0, result.stderr
            return result.stdout

        def list_pod_components():
            pods = json.loads(run_client("kubectl", "get", "pods", "--output", "json"))["items"]
            return Counter(pod["metadata"]["labels"]["app.kubernetes.io/component"] for pod in pods)

        run_client(
            "kubectl", "label", "namespace", "default", "pod-security.kubernetes.io/enforce=restricted"
        )
        run_client("kubectl", "apply", "--filename", "-", input=SCALED_OBJECT_DEFINITION)
        run_client("kubectl", "wait", "--for", "condition=Established", "crd/scaledobjects.keda.sh")
        manifest = run_client("helm", "template", "st", CHART_PATH, "--set", VALUES)
        run_client(
            "kubectl", "apply", "--dry-run=server", "--validate=strict", "--filename", "-", input=manifest
        )
        run_client("helm", "install", "st", CHART_PATH, "--set", VALUES)
        wait_until(lambda: list_pod_components() == {"shard": 2, "aggregator": 3, "store": 3, "gateway": 3})

        run_client("helm", "upgrade", "st", CHART_PATH, "--set", f"{VALUES},autoscaling.enabled=true")
        autoscaler = json.loads(run_client("kubectl", "get", "scaledobject", "st-shard", "--output", "json"))
        target = autoscaler["spec"]["scaleTargetRef"]
        run_client("kubectl", "scale", target["kind"], target["name"], "--replicas", 0)
        wait_until(lambda: "shard" not in list_pod_components())
