"""Another party's Iceberg REST catalog, and a gate that gives it logins, vended credentials and faults."""
import http.client
import json
import secrets
import subprocess
import threading
import time
import urllib.parse
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from botocore.auth import S3SigV4Auth, SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from harness.s3 import ACCESS_KEY, REGION, SECRET_KEY, tools

KEYS = f"access_key_id = '{ACCESS_KEY}', secret_access_key = '{SECRET_KEY}'"


class Warehouse:
    """A new table bucket in SeaweedFS, with the catalog that SeaweedFS serves for it."""

    def __init__(self, server):
        self.server, self.name = server, f"warehouse-{secrets.token_hex(4)}"
        subprocess.run([tools() / "weed", "shell", f"-master={server.master_address}"], capture_output=True, text=True,
                       input=f"s3tables.bucket -create -name {self.name} -account 000000000000\n")
        # As Spark and PyIceberg want them.
        self.properties = {"uri": server.catalog_url, "warehouse": f"s3://{self.name}", "credential": f"{ACCESS_KEY}:{SECRET_KEY}",
                           "oauth2-server-uri": f"{server.catalog_url}/v1/oauth/tokens",
                           "s3.endpoint": server.url, "s3.region": REGION, "client.region": REGION, "s3.path-style-access": "true",
                           "s3.access-key-id": ACCESS_KEY, "s3.secret-access-key": SECRET_KEY}

    def attach(self, cluster, name="lake", endpoint=None):
        cluster.query(f"""CREATE CATALOG {name} '{self.server.catalog_url}' WITH (warehouse = 's3://{self.name}', {KEYS},
                          client_id = '{ACCESS_KEY}', client_secret = '{SECRET_KEY}', endpoint = '{endpoint or self.server.url}')""")

    def keys(self):
        pages = self.server.client.get_paginator("list_objects_v2").paginate(Bucket=self.name)
        return {item["Key"] for page in pages for item in page.get("Contents", []) if item["Size"]}


class Gate:
    """Stands before a warehouse's catalog and its files. It vends keys of its own, which last for `key_lifetime_s`.

    `login` is "oauth2", "bearer" or "sigv4". `commit_faults` says what becomes of the next commits: "lose the answer",
    "lose the request" or "refuse". `seen` counts what happened.
    """

    CLIENT_SECRET = "the-gate-s-secret"

    def __init__(self, warehouse, login="bearer", key_lifetime_s=60, announces_expiry=True):
        self.warehouse, self.login, self.key_lifetime_s, self.announces_expiry = warehouse, login, key_lifetime_s, announces_expiry
        self.commit_faults, self.seen, self.expiries, self.tokens, self.read_delay_s = [], Counter(), {}, set(), 0
        form = f"grant_type=client_credentials&client_id={ACCESS_KEY}&client_secret={SECRET_KEY}"
        _, _, answer = send(warehouse.server.catalog_url, "POST", "/v1/oauth/tokens", {"Content-Type": "application/x-www-form-urlencoded"}, form)
        self._own_token = json.loads(answer)["access_token"]
        gate = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def answer(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, headers, body = (gate._catalog if self.path.startswith("/v1/") else gate._files)(self, body)
                self.send_response_only(status)
                for name, value in ({"Content-Length": len(body)} | headers).items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_HEAD = do_POST = do_PUT = do_DELETE = answer

        self._server = ThreadingHTTPServer(("127.0.0.1", 0), Handler, bind_and_activate=False)
        self._server.request_queue_size, self._server.handle_error = 512, lambda *_: None
        self._server.server_bind()
        self._server.server_activate()
        self.url = "http://%s:%d" % self._server.server_address
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def attach(self, cluster, name="lake", secret=CLIENT_SECRET):
        options = {"oauth2": f"client_id = 'crossdock', client_secret = '{secret}'", "bearer": f"token = '{secret}'",
                   "sigv4": f"signing_name = 'glue', access_key_id = 'signer', secret_access_key = '{secret}'"}[self.login]
        cluster.query(f"CREATE CATALOG {name} '{self.url}' WITH (warehouse = 's3://{self.warehouse.name}', {options})")

    def stop(self):
        self._server.shutdown()
        self._server.server_close()

    def _is_logged_in(self, request, body):
        given = request.headers.get("Authorization", "")
        if self.login != "sigv4":
            return given.removeprefix("Bearer ") in (self.tokens if self.login == "oauth2" else {self.CLIENT_SECRET})
        names = given.partition("SignedHeaders=")[2].partition(",")[0].split(";")
        signed = AWSRequest(request.command, self.url + request.path, {name: request.headers[name] for name in names}, body)
        signed.context["timestamp"] = request.headers["X-Amz-Date"]
        signer = SigV4Auth(Credentials("signer", self.CLIENT_SECRET), "glue", REGION)
        return given.endswith(signer.signature(signer.string_to_sign(signed, signer.canonical_request(signed)), signed))

    def _catalog(self, request, body):
        if request.path == "/v1/oauth/tokens":
            if urllib.parse.parse_qs(body.decode()).get("client_secret") != [self.CLIENT_SECRET]:
                return 401, {}, b'{"error": "invalid_client"}'
            self.tokens.add(token := secrets.token_hex(8))
            return 200, {}, json.dumps({"access_token": token, "token_type": "bearer", "expires_in": 3600}).encode()
        if not self._is_logged_in(request, body):
            return 401, {}, b'{"error": {"message": "who are you?", "type": "NotAuthorizedException", "code": 401}}'
        fault = self.commit_faults.pop(0) if b'"updates"' in body and self.commit_faults else None
        self.seen[fault] += 1
        if fault in ("lose the request", "refuse"):
            return {"lose the request": 502, "refuse": 400}[fault], {}, b"{}"
        status, _, answer = send(self.warehouse.server.catalog_url, request.command, request.path,
                                 {"Authorization": f"Bearer {self._own_token}", "Content-Type": "application/json"}, body)
        self.seen[status] += 1
        if fault == "lose the answer":
            return 504, {}, b"{}"
        if b'"metadata"' in answer and "vended-credentials" in request.headers.get("X-Iceberg-Access-Delegation", ""):
            answer = json.dumps(json.loads(answer) | {"config": {"s3.endpoint": self.url}, "storage-credentials": [self._vend()]}).encode()
        return status, {}, answer

    def _vend(self):
        token, expiry = f"vended-{secrets.token_hex(8)}", time.time() + self.key_lifetime_s
        self.expiries[token] = expiry
        config = {"s3.access-key-id": "vended", "s3.secret-access-key": token, "s3.session-token": token}
        announced = {"s3.session-token-expires-at-ms": str(int(expiry * 1000))} if self.announces_expiry else {}
        return {"prefix": f"s3://{self.warehouse.name}", "config": config | announced}

    def _files(self, request, body):
        token = request.headers.get("X-Amz-Security-Token")
        if self.expiries.get(token, 0) < time.time():
            self.seen["expired"] += 1
            return 400, {}, b"" if request.command == "HEAD" else b"<Error><Code>ExpiredToken</Code></Error>"
        if ".parquet" in request.path:
            self.seen[token] += 1
            time.sleep(self.read_delay_s)
        url = self.warehouse.server.url
        passed = {name: value for name, value in request.headers.items() if name.lower() in ("range", "content-md5", "if-match")}
        signed = AWSRequest(request.command, url + request.path, passed, body)
        S3SigV4Auth(Credentials(ACCESS_KEY, SECRET_KEY), "s3", REGION).add_auth(signed)
        return send(url, request.command, request.path, dict(signed.headers), body)


def send(url, method, path, headers, body):
    connection = http.client.HTTPConnection(url.removeprefix("http://"))
    try:
        connection.request(method, path, body, headers)
        answer = connection.getresponse()
        return answer.status, {name: value for name, value in answer.getheaders() if name != "Transfer-Encoding"}, answer.read()
    finally:
        connection.close()
