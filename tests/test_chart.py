"""The Helm chart, against Kubernetes' real API server and controllers. No container runs: processes stand in where one must."""
import json
import shutil
import subprocess

import pytest

from harness import wait_until
from harness.cluster import base_environment
from harness.kubernetes import CHART, VALUES, ControlPlane

COORDINATORS = ["cd-coordinator-0", "cd-coordinator-1"]


@pytest.fixture
def kubernetes(tmp_path):
    (folder := tmp_path / "kubernetes").mkdir()
    plane = ControlPlane(folder)
    try:
        yield plane.start()
    finally:
        plane.stop()


def report_ready(kubernetes, pod, address):
    """As the scheduler and a kubelet would."""
    node = {"apiVersion": "v1", "kind": "Node", "metadata": {"name": pod}}
    for made in node, node | {"kind": "Binding", "target": {"kind": "Node", "name": pod}}:
        kubernetes.kubectl("create", "--filename", "-", input=json.dumps(made))
    status = {"phase": "Running", "podIP": address, "podIPs": [{"ip": address}], "conditions": [{"type": "Ready", "status": "True"}]}
    kubernetes.kubectl("patch", "pod", pod, "--subresource", "status", "--type", "merge", "--patch", json.dumps({"status": status}))


def pods_behind(kubernetes, service):
    slices = kubernetes.get("endpointslices", "--selector", f"kubernetes.io/service-name={service}")["items"]
    return sorted(endpoint["targetRef"]["name"] for found in slices for endpoint in found["endpoints"] or [])


def start_sidecar(kubernetes, pod, node, http_port):
    """With the pod's own command and rights."""
    [sidecar] = kubernetes.get("pod", pod)["spec"]["initContainers"]
    (credentials := kubernetes.folder / pod).mkdir()
    (credentials / "token").write_text(kubernetes.kubectl("create", "token", "cd-coordinator").strip())
    shutil.copy(kubernetes.certificate, credentials / "ca.crt")
    environment = {variable["name"]: variable.get("value") for variable in sidecar["env"]} | {
        "POD_IP": node.host, "POD_NAME": pod, "POD_NAMESPACE": "test", "HTTP_PORT": str(http_port), "CREDENTIALS": str(credentials),
        "KUBERNETES_SERVICE_HOST": kubernetes.host, "KUBERNETES_SERVICE_PORT": str(kubernetes.port)}
    return subprocess.Popen(sidecar["command"], env=base_environment() | environment)


def test_the_chart_is_admitted_as_restricted_and_its_service_follows_a_failover(kubernetes, start_cluster):
    kubernetes.kubectl("create", "namespace", "test")
    kubernetes.kubectl("label", "namespace", "test", *(f"pod-security.kubernetes.io/{mode}=restricted" for mode in ("enforce", "warn")))
    installed = kubernetes.helm("install", "cd", CHART, *VALUES)
    assert "PodSecurity" not in installed.stderr and "crossdock init" in installed.stdout
    wait_until(lambda: len(kubernetes.get("pods")["items"]) == 6, "the controllers' pods to be admitted", interval_s=0.5)
    assert len(kubernetes.get("persistentvolumeclaims")["items"]) == 2
    for number, pod in enumerate(COORDINATORS):
        report_ready(kubernetes, pod, f"10.1.0.{number + 1}")
    wait_until(lambda: kubernetes.get("pdb", "cd-coordinator")["status"]["disruptionsAllowed"] == 1, "the budget", interval_s=0.5)
    wait_until(lambda: pods_behind(kubernetes, "cd-coordinator") == COORDINATORS, "workers to find both", interval_s=0.5)

    cluster = start_cluster(workers=0, coordinator_options=["--standby"])
    nodes = [cluster.coordinator, cluster.add_node("coordinator", list(cluster.coordinator.options)).start()]
    sidecars = [start_sidecar(kubernetes, pod, node, cluster.http_port) for pod, node in zip(COORDINATORS, nodes)]
    try:
        wait_until(lambda: pods_behind(kubernetes, "cd") == COORDINATORS[:1], "clients to find the first", interval_s=0.5)
        cluster.coordinator.terminate()
        wait_until(lambda: pods_behind(kubernetes, "cd") == COORDINATORS[1:], "clients to find the second", interval_s=0.5)
    finally:
        for sidecar in sidecars:
            sidecar.terminate()
            sidecar.wait()
    assert "PodSecurity" not in kubernetes.helm("upgrade", "cd", CHART, *VALUES, "--set", "tlsSecretName=certificate").stderr
