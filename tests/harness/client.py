"""A client that reads a result only as far as it is told to, and knows whether it saw the end."""
import select

import psycopg
from psycopg.adapt import Transformer
from psycopg.pq import DiagnosticField, ExecStatus


class Reading:
    """Sends `sql`. `complete` becomes true only on CommandComplete, the end-of-result record."""

    def __init__(self, cluster, sql, settings=None):
        self.connection, self.rows, self.complete = cluster.connect(), [], False
        self.error = self.sqlstate = None
        for name, value in (settings or {}).items():
            self.connection.execute(f"SET {name} = '{value}'")
        self._link = self.connection.pgconn
        self._link.send_query(sql.encode())
        self._link.set_chunked_rows_mode(1000)
        while self._link.flush():
            pass

    def read_some(self, timeout_s=None):
        """Take the next rows, if they come in time. Return whether there may be more."""
        try:
            poller = select.poll()
            poller.register(self._link.socket, select.POLLIN)
            while self._link.is_busy():
                if not poller.poll(None if timeout_s is None else timeout_s * 1000):
                    return True
                self._link.consume_input()
        except psycopg.OperationalError as error:
            self.error = self.error or str(error)
            return False
        result = self._link.get_result()
        if result is None:
            return False
        if result.status == ExecStatus.TUPLES_CHUNK:
            transformer = Transformer()
            transformer.set_pgresult(result)
            self.rows += transformer.load_rows(0, result.ntuples, tuple)
        elif result.status in (ExecStatus.TUPLES_OK, ExecStatus.COMMAND_OK):
            self.complete = True
        else:
            self.error = result.error_message.decode()
            self.sqlstate = (result.error_field(DiagnosticField.SQLSTATE) or b"").decode()
        return True

    def read_all(self):
        while self.read_some():
            pass
        self.connection.close()
        return self
