"""A query in flight, and a network link that can be cut without root."""
import socket
import threading
import time
from contextlib import suppress

import psycopg

from .waiting import wait_until


class Running:
    """Runs `sql` on a thread. `settings` are set on its connection first."""

    def __init__(self, cluster, sql, settings=None):
        self.connection, self._rows, self.error = cluster.connect(), None, None
        for name, value in (settings or {}).items():
            self.connection.execute(f"SET {name} = '{value}'")
        self._thread = threading.Thread(target=self._run, args=(sql,), daemon=True)
        self._thread.start()

    def _run(self, sql):
        try:
            self._rows = self.connection.execute(sql).fetchall()
        except psycopg.Error as error:
            self.error = error

    def is_done(self):
        return not self._thread.is_alive()

    def wait_until(self, condition, what):
        """Wait for something that must happen while the query runs."""
        def has_happened():
            assert not self.is_done(), f"the query ended ({self.error or 'complete'}) before {what}"
            return condition()

        return wait_until(has_happened, what)

    def cancel(self):
        self.connection.cancel_safe()

    def rows(self):
        """Wait for the end, and return the whole result or raise the query's error."""
        self._thread.join()
        self.connection.close()
        if self.error:
            raise self.error
        return self._rows


class Relay:
    """Forwards TCP connections. While cut, it passes nothing on and closes nothing, like a dead cable.
    `upload_bytes_per_s` slows what each connection sends to `host`."""

    def __init__(self, host, port, upload_bytes_per_s=None):
        self._upload_bytes_per_s, self.uploaded_bytes, self.downloaded_bytes = upload_bytes_per_s, 0, 0
        self.connections = 0
        self._target, self._is_whole = (host, port), threading.Event()
        self._listener = socket.create_server((host, 0))
        self.address = f"{host}:{self._listener.getsockname()[1]}"
        self.heal()
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self):
        self._is_whole.clear()

    def heal(self):
        self._is_whole.set()

    def _accept(self):
        while True:
            near, _ = self._listener.accept()
            self.connections += 1
            try:
                far = socket.create_connection(self._target)
            except OSError:
                near.close()
                continue
            for ends in ((near, far, self._upload), (far, near, self._download)):
                threading.Thread(target=self._forward, args=ends, daemon=True).start()

    def _upload(self, size):
        self.uploaded_bytes += size
        if self._upload_bytes_per_s:
            time.sleep(size / self._upload_bytes_per_s)

    def _download(self, size):
        self.downloaded_bytes += size

    def _forward(self, source, sink, account):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                self._is_whole.wait()
                account(len(data))
                sink.sendall(data)
        self._is_whole.wait()
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
