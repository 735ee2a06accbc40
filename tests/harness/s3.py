"""A real S3 server, and a proxy that gives it the latency, rate limits and errors of a distant one."""
import json
import secrets
import shutil
import subprocess
import urllib.parse
import urllib.request
from collections import Counter
from contextlib import suppress
from functools import cache
from pathlib import Path

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from .cluster import ROOT, base_environment, free_ports
from .waiting import require, wait_until

ACCESS_KEY, SECRET_KEY, REGION = "test", "test-secret", "us-east-1"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY, "AWS_REGION": REGION}


@cache
def tools():
    require(shutil.which("go"), "Go, to build SeaweedFS")
    return Path(subprocess.run([ROOT / "scripts/install-s3"], stdout=subprocess.PIPE, text=True, check=True).stdout.strip())


class SeaweedFS:
    """S3 is at `url`, and its own Iceberg REST catalog at `catalog_url`. `launcher` is as for a `Node`."""

    def __init__(self, folder, host=None, launcher=()):
        self.dir, self.host = Path(folder), host or f"127.127.{secrets.randbelow(256)}.{1 + secrets.randbelow(254)}"
        # It also listens on 127.0.0.1 and 10,000 above each port, and names sockets in /tmp after its ports.
        first = 10000 + 5 * secrets.randbelow(2000)
        master, volume, filer, s3, catalog = range(first, first + 5)
        self.address, self.url, self.catalog_url = f"{self.host}:{s3}", f"http://{self.host}:{s3}", f"http://{self.host}:{catalog}"
        self.master_address = f"{self.host}:{master}"
        command = [*launcher, tools() / "weed", "server", f"-dir={self.dir}", f"-ip={self.host}", "-master.telemetry=false",
                   "-master.volumeSizeLimitMB=256", "-volume.max=2000", f"-master.port={master}", f"-volume.port={volume}",
                   f"-filer.port={filer}", "-s3", f"-s3.port={s3}", f"-s3.port.iceberg={catalog}", "-s3.port.lance=0"]
        with open(self.dir / "log", "a") as log:
            self._process = subprocess.Popen(command, cwd=self.dir, env=base_environment() | CREDENTIALS,
                                             stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.client = boto3.client("s3", REGION, endpoint_url=self.url, aws_access_key_id=ACCESS_KEY,
                                   aws_secret_access_key=SECRET_KEY, config=Config(proxies={}))
        wait_until(self._takes_writes, f"SeaweedFS (log in {self.dir})", interval_s=0.2)

    def _takes_writes(self):
        with suppress(BotoCoreError, ClientError):
            return self.client.put_object(Bucket="ready", Key="ready", Body=b"ready")

    def stop(self):
        self._process.kill()
        self._process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)


class Bucket:
    """A new bucket, behind a proxy of its own. `behaviour` is as for `set`. Give a `Cluster` its `cluster_options`."""

    def __init__(self, server, host=None, launcher=(), **behaviour):
        self.client, self.name = server.client, f"bucket-{secrets.token_hex(4)}"
        self.client.create_bucket(Bucket=self.name)
        host = host or server.host
        listen, self._control = (f"{host}:{port}" for port in free_ports("", 2))
        self._proxy = subprocess.Popen([*launcher, tools() / "slows3", "-upstream", server.address, "-listen", listen,
                                        "-control", self._control], stderr=subprocess.DEVNULL)
        self.url = f"http://{listen}"
        self.environment = CREDENTIALS | {"AWS_ENDPOINT_URL": self.url}
        self.cluster_options = {"store_urls": [f"s3://{self.name}/crossdock"], "environment": self.environment}
        wait_until(self._is_listening, "the proxy")
        self.set(**behaviour)

    def set(self, **behaviour):
        """Change any flags of slows3/main.go, such as `median_ms`, `reads_per_s` or `fail`."""
        query = urllib.parse.urlencode({name.replace("_", "-"): value for name, value in behaviour.items()})
        self._ask(f"set?{query}", body=b"")

    def requests(self, reset=False):
        """Count the requests so far by (kind, outcome), such as ("GET", "206") or ("PUT", "SlowDown")."""
        kinds = json.loads(self._ask("stats?reset" if reset else "stats"))
        return Counter({(kind, outcome): count for kind in kinds for outcome, count in kinds[kind]["outcomes"].items()})

    def keys(self, prefix=""):
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=self.name, Prefix=prefix)
        return [item["Key"] for page in pages for item in page.get("Contents", []) if item["Size"]]

    def unfinished_uploads(self):
        return [upload["Key"] for upload in self.client.list_multipart_uploads(Bucket=self.name).get("Uploads", [])]

    def stop(self):
        self._proxy.kill()
        self._proxy.wait()

    def _is_listening(self):
        with suppress(OSError):
            return self._ask("stats")

    def _ask(self, path, body=None):
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{self._control}/{path}", body) as reply:
            return reply.read()
