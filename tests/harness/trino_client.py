"""Trino's client protocol: by its Python client, and request by request."""
import json
import shutil
import subprocess

import trino

from .clients import open_http
from .waiting import require


def with_tls(start_cluster, folder):
    """Java's clients send no password without it. Returns the cluster and its certificate."""
    require(shutil.which("openssl"), "openssl")
    certificate, key = folder / "certificate.pem", folder / "key.pem"
    cluster = start_cluster(workers=1, coordinator_options=["--tls-certificate", certificate, "--tls-key", key], start=False)
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=crossdock", "-keyout", key,
                    "-out", certificate, "-addext", f"subjectAltName=IP:{cluster.host}"], check=True, capture_output=True)
    return cluster.restore(), certificate


def connect(cluster, login="admin", password=None, **options):
    """`user` among the options is whom the login acts as."""
    auth = trino.auth.BasicAuthentication(login, password or cluster.password)
    defaults = {"user": login, "timezone": "UTC", "request_timeout": 120}
    connection = trino.dbapi.connect(cluster.host, cluster.http_port, auth=auth, allow_insecure_auth=True, **defaults | options)
    connection._http_session.trust_env = False
    return connection


def rows(connection, sql, parameters=None):
    return connection.cursor().execute(sql, parameters).fetchall()


class Pages:
    """A statement that has been posted. `page` is the latest answer, and `rows` are those of all answers so far."""

    def __init__(self, cluster, sql, login=None, **headers):
        self.login, self.rows = login or ("admin", cluster.password), []
        headers = {"X-Trino-" + name.replace("_", "-"): value for name, value in headers.items()}
        self.take(f"{cluster.http_url}/v1/statement", body=sql.encode(), headers=headers)

    def ask(self, url, login=None, **options):
        """Returns the status and the body, and moves nothing on."""
        with open_http(url, login or self.login, **options) as response:
            self.headers = response.headers
            return response.status, json.loads(response.read() or "null")

    def take(self, url, **options):
        status, self.page = self.ask(url, **options)
        assert status == 200, self.page
        self.next = self.page.get("nextUri")
        self.rows += self.page.get("data", [])
        return self

    def advance(self):
        return self.take(self.next)

    def until_rows(self):
        while not self.rows:
            self.advance()
        return self

    def finish(self):
        """Returns the name of the error, if there is one."""
        while self.next:
            self.advance()
        return self.page.get("error", {}).get("errorName")
