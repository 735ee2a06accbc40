"""A proxy to S3 with which a test holds back, refuses or cuts single requests."""
import http.client
import secrets
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from .s3 import CREDENTIALS

ROOT_DOCUMENT = "/catalog/root.json"


class Tap:
    """A proxy for a new bucket. `rule(request)` may hold a request back, and may return the answer to give in
    its place: `(status, headers, body)`, or CUT to close the connection without one."""

    CUT = object()

    class Request:
        def __init__(self, upstream, method, path, headers, body):
            self.upstream, self.method, self.path, self.headers, self.body = upstream, method, path, headers, body

        def is_root(self, method):
            return self.method == method and self.path.endswith(ROOT_DOCUMENT)

        def forward(self):
            link = http.client.HTTPConnection(self.upstream, timeout=60)
            try:
                link.request(self.method, self.path, self.body or None, self.headers)
                response = link.getresponse()
                return response.status, response.getheaders(), response.read()
            finally:
                link.close()

    def __init__(self, server, bucket=None):
        self.bucket, self.rule, tap = bucket or f"bucket-{secrets.token_hex(4)}", lambda request: None, self
        if not bucket:
            server.client.create_bucket(Bucket=self.bucket)

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def serve(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                request = Tap.Request(server.address, self.command, self.path, dict(self.headers), body)
                reply = tap.rule(request) or request.forward()
                if reply is Tap.CUT:
                    self.close_connection = True
                    return
                status, headers, content = reply
                with suppress(OSError):
                    self.send_response_only(status)
                    own = () if self.command == "HEAD" else ("content-length", "transfer-encoding")
                    for name, value in headers:
                        if name.lower() not in own:
                            self.send_header(name, value)
                    if own:
                        self.send_header("Content-Length", str(len(content)))
                    self.end_headers()
                    self.wfile.write(content)

            do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = serve

        self._server = ThreadingHTTPServer((server.host, 0), Handler)
        self._server.daemon_threads, self._server.handle_error = True, lambda *_: None
        threading.Thread(target=self._server.serve_forever, daemon=True).start()
        self.environment = CREDENTIALS | {"AWS_ENDPOINT_URL": "http://%s:%d" % self._server.server_address}

    @staticmethod
    def refusal(status, code):
        return status, [("Content-Type", "application/xml")], f"<Error><Code>{code}</Code></Error>".encode()


def cluster_behind_a_tap(start_cluster, seaweedfs, **options):
    """Only the coordinator's requests pass through the tap."""
    tap = Tap(seaweedfs)
    cluster = start_cluster(start=False, store_urls=[f"s3://{tap.bucket}/crossdock"],
                            environment=CREDENTIALS | {"AWS_ENDPOINT_URL": seaweedfs.url}, **{"workers": 1} | options)
    cluster.coordinator.environment |= tap.environment
    return cluster.restore(), tap
