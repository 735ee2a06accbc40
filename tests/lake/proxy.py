"""An HTTP proxy that a test tells how to treat chosen requests."""
import http.client
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class Request:
    def __init__(self, handler, upstream):
        self.method, self.path, self.headers, self._upstream = handler.command, handler.path, dict(handler.headers), upstream
        self.body = handler.rfile.read(int(handler.headers.get("Content-Length", 0)))
        self.is_commit = b'"updates"' in self.body
        self.is_copy = "x-amz-copy-source" in handler.headers

    def forward(self):
        """The real server's status, headers and body. The Host header stays, so signatures hold."""
        connection = http.client.HTTPConnection(self._upstream.removeprefix("http://"))
        try:
            connection.request(self.method, self.path, self.body, self.headers)
            answer = connection.getresponse()
            return answer.status, {name: value for name, value in answer.getheaders() if name != "Transfer-Encoding"}, answer.read()
        finally:
            connection.close()


class Proxy:
    """Passes requests on. `once(matches, act)` has `act` answer the next request that matches."""

    def __init__(self, upstream):
        self.rules, self.seen, lock, proxy = [], [], threading.Lock(), self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def answer(self):
                request = Request(self, upstream)
                with lock:
                    rule = next((rule for rule in proxy.rules if rule[0](request)), None)
                    if rule and rule[2]:
                        proxy.rules.remove(rule)
                status, headers, body = (rule and rule[1](request)) or request.forward()
                proxy.seen.append((request.method, request.path, status))
                self.send_response_only(status)
                for name, value in ({"Content-Length": len(body)} | headers).items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_HEAD = do_POST = do_PUT = do_DELETE = answer

        class Server(ThreadingHTTPServer):
            request_queue_size, daemon_threads = 512, True

            def handle_error(self, *_):
                if not isinstance(sys.exc_info()[1], ConnectionError):
                    super().handle_error(*_)

        self._server = Server(("127.0.0.1", 0), Handler)
        self.url = "http://%s:%d" % self._server.server_address
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def once(self, matches, act):
        """If `act` returns nothing, the request is then passed on."""
        self.rules.append((matches, act, True))

    def always(self, matches, act):
        self.rules.append((matches, act, False))

    def stop(self):
        self._server.shutdown()
        self._server.server_close()


def is_commit(request):
    return request.is_commit


def s3_error(status, code):
    return status, {}, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()


def lose_the_answer(request):
    assert request.forward()[0] < 300
    return 504, {}, b"{}"
