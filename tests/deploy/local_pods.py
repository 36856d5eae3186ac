"""Runs the pods of rendered Kubernetes objects as processes. Each pod has its own loopback address."""

import contextlib
import os
import re
import secrets
import shutil
import subprocess
import sys
from pathlib import Path

import urllib3

from splittune.processes import exit_with_parent

SEARCH_PATH = f"{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin"


class LocalPods(contextlib.ExitStack):
    """A Service leads to the first pod that it selects. A volume is a directory, and none is read-only."""

    def __init__(self, directory, objects):
        super().__init__()
        self.directory = directory
        self.objects = {(item["kind"], item["metadata"]["name"]): item for item in objects}
        self.processes = {}
        self.host_replacements = {}
        """Text to replace before the cluster's host names are."""
        self._network = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
        self._addresses = {}

    def get_address(self, pod_name):
        return self._addresses.setdefault(pod_name, f"{self._network}.{len(self._addresses) + 1}")

    def get_volume_path(self, name):
        """Return the directory of a Secret, ConfigMap or claim, which the test fills."""
        path = self.directory / "volumes" / name
        path.mkdir(parents=True, exist_ok=True)
        return path

    def start_pod(self, pod_name):
        """Start with empty `emptyDir` volumes, and with what the pod's claims have kept."""
        workload = self._get_workload(pod_name)
        specification = workload["spec"]["template"]["spec"]
        shutil.rmtree(self.directory / pod_name, ignore_errors=True)
        volumes = {
            volume["name"]: self._create_volume(pod_name, volume) for volume in specification["volumes"]
        }
        for claim in workload["spec"].get("volumeClaimTemplates", []):
            name = claim["metadata"]["name"]
            volumes[name] = self.get_volume_path(f"{name}-{pod_name}")
        for container in specification.get("initContainers", []):
            assert self._start_container(pod_name, container, volumes).wait() == 0
        (container,) = specification["containers"]
        process = self.processes[pod_name] = self._start_container(pod_name, container, volumes)
        self.callback(process.wait)
        self.callback(process.kill)

    def passes_probe(self, pod_name, probe_name):
        assert self.processes[pod_name].poll() is None, f"{pod_name} has exited"
        (container,) = self._get_workload(pod_name)["spec"]["template"]["spec"]["containers"]
        request = container[probe_name]["httpGet"]
        (port,) = (item["containerPort"] for item in container["ports"] if item["name"] == request["port"])
        url = f"http://{self.get_address(pod_name)}:{port}{request['path']}"
        try:
            return urllib3.request("GET", url, retries=False, timeout=30).status == 200
        except urllib3.exceptions.HTTPError:
            return False

    def _get_workload(self, pod_name):
        name = pod_name.rpartition("-")[0]
        return self.objects.get(("StatefulSet", name)) or self.objects["Deployment", name]

    def _create_volume(self, pod_name, volume):
        if "secret" in volume:
            return self.get_volume_path(volume["secret"]["secretName"])
        if "persistentVolumeClaim" in volume:
            return self.get_volume_path(volume["persistentVolumeClaim"]["claimName"])
        path = self.directory / pod_name / volume["name"]
        path.mkdir(parents=True)
        if "configMap" in volume:
            for name, text in self.objects["ConfigMap", volume["configMap"]["name"]]["data"].items():
                (path / name).write_text(self._resolve_hosts(text))
        return path

    def _resolve_hosts(self, text):
        def resolve_host(match):
            service = self.objects["Service", match["service"]]["spec"]
            (workload_name,) = (
                name
                for (_, name), item in self.objects.items()
                if "template" in item.get("spec", {})
                and item["spec"]["template"]["metadata"]["labels"] == service["selector"]
            )
            return self.get_address(match["pod"] or f"{workload_name}-0")

        for old, new in self.host_replacements.items():
            text = text.replace(old, new)
        return re.sub(
            r"(?:(?P<pod>[\w-]+)\.)?(?P<service>[\w-]+)\.default\.svc\.cluster\.local", resolve_host, text
        )

    def _start_container(self, pod_name, container, volumes):
        fields = {"metadata.name": pod_name, "status.podIP": self.get_address(pod_name)}
        variables = {
            item["name"]: fields[item["valueFrom"]["fieldRef"]["fieldPath"]]
            for item in container.get("env", [])
        }
        mounts = {mount["mountPath"]: str(volumes[mount["name"]]) for mount in container["volumeMounts"]}

        def translate_argument(argument):
            argument = re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], argument)
            return re.sub("|".join(mounts), lambda match: mounts[match[0]], self._resolve_hosts(argument))

        command = list(map(translate_argument, container["command"] + container.get("args", [])))
        environment = os.environ | variables | {"PATH": SEARCH_PATH}
        return subprocess.Popen(command, env=environment, preexec_fn=exit_with_parent)
