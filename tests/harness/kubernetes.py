"""A real Kubernetes control plane on loopback. It has no kubelet, so pods are admitted but never run."""
import json
import secrets
import shutil
import subprocess
from functools import cache
from pathlib import Path

from .cluster import ROOT, base_environment, claim_subnet, free_ports
from .waiting import require, wait_until

CHART = ROOT / "packaging/chart"
VALUES = ["--set", "image=crossdock:test,store=s3://bucket/crossdock"]
CONTROLLERS = "statefulset,deployment,replicaset,serviceaccount,disruption,endpointslice,root-ca-cert-publisher"


@cache
def tools():
    require(shutil.which("micromamba"), "micromamba, to install Helm and Kubernetes")
    return Path(subprocess.run([ROOT / "scripts/install-kubernetes"], stdout=subprocess.PIPE, text=True, check=True).stdout.strip())


def run(folder, program, *arguments, **options):
    """The only cluster that it can know of is that of `folder`'s kubeconfig, if there is one."""
    environment = base_environment() | {"HOME": str(folder), "KUBECONFIG": str(folder / "kubeconfig")}
    command = [tools() / program, "--kubeconfig", folder / "kubeconfig", *map(str, arguments)]
    done = subprocess.run(command, env=environment, capture_output=True, text=True, check=False, **options)
    assert done.returncode == 0, done.stderr
    return done


class ControlPlane:
    def __init__(self, folder):
        self.folder, self._processes = folder, []
        subnet, self._claim = claim_subnet()
        self.host = f"{subnet}.1"
        self.port, self._etcd_port, self._peer_port = free_ports(self.host, 3)
        self.certificate = folder / "server.crt"

    def start(self):
        folder, token, key = self.folder, secrets.token_hex(16), self.folder / "server.key"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=kubernetes", "-addext",
                        f"subjectAltName=IP:{self.host}", "-keyout", key, "-out", self.certificate], check=True, capture_output=True)
        (folder / "tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
        (folder / "kubeconfig").write_text(json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "test",
            "clusters": [{"name": "test", "cluster": {"server": f"https://{self.host}:{self.port}", "certificate-authority": str(self.certificate)}}],
            "users": [{"name": "admin", "user": {"token": token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin", "namespace": "test"}}]}))
        etcd, peer = (f"http://{self.host}:{port}" for port in (self._etcd_port, self._peer_port))
        self._start("etcd", f"--data-dir={folder}/etcd", f"--listen-client-urls={etcd}", f"--advertise-client-urls={etcd}",
                    f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}", f"--initial-cluster=default={peer}")
        self._start("kube-apiserver", f"--etcd-servers={etcd}", f"--bind-address={self.host}", f"--advertise-address={self.host}",
                    f"--secure-port={self.port}", "--endpoint-reconciler-type=none", f"--tls-cert-file={self.certificate}",
                    f"--tls-private-key-file={key}", f"--token-auth-file={folder}/tokens.csv", "--authorization-mode=RBAC",
                    "--service-cluster-ip-range=10.96.0.0/16", "--service-account-issuer=test",
                    f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}")
        wait_until(self._is_ready, f"the API server (logs in {folder})", timeout_s=300, interval_s=0.5)
        self._start("kube-controller-manager", f"--kubeconfig={folder}/kubeconfig", "--secure-port=0", "--leader-elect=false",
                    f"--controllers={CONTROLLERS}", f"--flex-volume-plugin-dir={folder}/plugins")
        return self

    def _start(self, program, *arguments):
        with open(self.folder / f"{program}.log", "w") as log:
            self._processes.append(subprocess.Popen([tools() / program, *arguments], env=base_environment(), stdout=log, stderr=log))

    def _is_ready(self):
        assert all(process.poll() is None for process in self._processes), f"see the logs in {self.folder}"
        try:
            return self.kubectl("get", "--raw", "/readyz")
        except AssertionError:
            return False

    def kubectl(self, *arguments, **options):
        return run(self.folder, "kubectl", *arguments, **options).stdout

    def get(self, *arguments):
        return json.loads(self.kubectl("get", *arguments, "--output", "json"))

    def helm(self, *arguments):
        return run(self.folder, "helm", *arguments)

    def stop(self):
        for process in self._processes:
            process.kill()
            process.wait()
