"""Strangers try every port, and users try what their role does not allow. Nothing is learnt, and nothing changes."""
import base64
import http.client
import select
import socket
import ssl
from contextlib import ExitStack, closing, suppress
from datetime import UTC, datetime

import botocore.auth
import botocore.awsrequest
import botocore.config
import botocore.credentials
import botocore.exceptions
import botocore.session
import psycopg
import pyarrow.flight
import pytest
from harness import clients
from harness.clients import flight, new_user

SECRET_ROW = "for employees only"
OUTSIDE = ["catalog/root.json", "spool/q1_1/1/0.0.0", "tables/../catalog/root.json", "tables/x/../../catalog/root.json",
           "tables/x/data/../../../catalog/root.json", "tables//../catalog/root.json", "../identity", "/etc/passwd", "tables"]
TABLE = "/iceberg/v1/namespaces/public/tables/private"
READING = [("GET", path) for path in ("/metrics", "/api/queries", "/api/queries/q1_1", "/api/databases", "/api/tables", "/api/workers", "/api/load",
           "/iceberg/v1/config", "/iceberg/v1/namespaces", "/iceberg/v1/namespaces/public/tables", TABLE)]
LOAD = "/api/loads/00000000-0000-0000-0000-000000000000"
WRITING = [
    ("POST", "/api/sql", "DROP TABLE private"), ("POST", "/api/loads?table=private"), ("PUT", f"{LOAD}/files/0"),
    ("POST", f"{LOAD}/commit?files=0"), ("DELETE", TABLE), ("POST", TABLE, '{"requirements": [], "updates": []}'),
    ("POST", "/iceberg/v1/namespaces", '{"namespace": ["mine"]}'), ("DELETE", "/iceberg/v1/namespaces/public"),
    ("POST", "/iceberg/v1/namespaces/public/tables", '{"name": "mine", "schema": {"type": "struct", "schema-id": 0, "fields": []}}'),
    ("POST", "/iceberg/v1/tables/rename", '{"source": {"namespace": ["public"], "name": "private"},'
                                          ' "destination": {"namespace": ["public"], "name": "mine"}}'),
]


@pytest.fixture
def target(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE TABLE private AS SELECT '{SECRET_ROW}' AS text")
    files = cluster.table_files()
    yield cluster
    assert cluster.query("SELECT * FROM private") == [(SECRET_ROW,)] and cluster.table_files() == files
    assert cluster.value("SELECT count(*) FROM system.workers") == 1
    assert cluster.query("SELECT user_name FROM system.users WHERE role = 'administer'") == [("admin",)]
    assert not any("panicked" in node.log() for node in cluster.nodes)


def ask(host, port, method, path, body=None, **headers):
    """Sends the path exactly as it is written."""
    with closing(http.client.HTTPConnection(host, port, 60)) as link:
        link.request(method, path, body, {"Content-Type": "application/json"} | headers)
        response = link.getresponse()
        return response.status, response.read()


def token_of(cluster, login):
    return clients.http(f"{cluster.http_url}/api/login", login, "")[1]["token"]


def s3_key_of(cluster, login):
    config = clients.http(cluster.http_url + TABLE, login)[1]["config"]
    return config["s3.access-key-id"], config["s3.secret-access-key"]


def data_file(cluster):
    [path] = [path for path in cluster.table_files() if path.suffix == ".parquet"]
    return str(path.relative_to(cluster.stores[0].dir / "objects"))


def s3(url, key, secret, signature="s3v4"):
    config = botocore.config.Config(signature_version=signature, s3={"addressing_style": "path"}, proxies={},
                                    retries={"max_attempts": 0})
    return botocore.session.Session().create_client("s3", "us-east-1", endpoint_url=url, aws_access_key_id=key,
                                                    aws_secret_access_key=secret, config=config)


def refused(call, **arguments):
    with pytest.raises(botocore.exceptions.ClientError) as refusal:
        call(Bucket="crossdock", **arguments)
    assert refusal.value.response["ResponseMetadata"]["HTTPStatusCode"] in (400, 403, 412, 501), arguments


def test_http_without_a_true_login(target):
    readers, admins = (token_of(target, login).split(".") for login in (new_user(target, "read"), ("admin", target.password)))
    forgeries = ["", "Bearer ", "Basic YWRtaW46", f"Bearer {admins[0]}.", f"Bearer {admins[0]}.{readers[1]}"]
    for request in READING + WRITING + [("POST", "/api/login"), ("POST", "/api/queries/q1_1/cancel")]:
        for forgery in forgeries:
            assert ask(target.host, target.http_port, *request, Authorization=forgery)[0] == 401, (request, forgery)
    for path in "/console/../../../../etc/passwd", "/console/..%2f..%2fetc%2fpasswd", "//etc/passwd", "/console/", "/health/../metrics":
        assert ask(target.host, target.http_port, "GET", path)[0] == 404


def test_buckets_without_a_true_signature(target):
    key = data_file(target)
    form = f'--b\r\nContent-Disposition: form-data; name="key"\r\n\r\n{key}\r\n' \
           '--b\r\nContent-Disposition: form-data; name="file"; filename="x"\r\nContent-Type: text/plain\r\n\r\nx\r\n--b--\r\n'
    for host, port in (target.stores[0].host, target.store_port), (target.host, target.http_port):
        for method in "GET", "HEAD", "PUT", "DELETE":
            for path in f"/crossdock/{key}", "/crossdock/catalog/root.json", "/crossdock?list-type=2&prefix=tables/x":
                assert ask(host, port, method, path)[0] in (400, 403), (port, method, path)
        assert ask(host, port, "POST", "/crossdock", form, **{"Content-Type": "multipart/form-data; boundary=b"})[0] in (400, 403)
        for signature in "s3v4", "s3":
            for secret in "crossdock", target.password:
                client = s3(f"http://{host}:{port}", "crossdock", secret, signature)
                refused(client.get_object, Key=key)
                refused(client.delete_object, Key=key)
    refused(s3(target.store_urls[0], *s3_key_of(target, ("admin", target.password))).get_object, Key=key)


def test_a_presigned_url_gives_away_no_login_and_no_key(target):
    key_id, secret = s3_key_of(target, ("admin", target.password))
    url = s3(target.http_url, key_id, secret).generate_presigned_url("get_object", {"Bucket": "crossdock", "Key": data_file(target)})
    assert key_id in url and secret not in url and clients.open_http(url).status == 200
    refused(s3(target.http_url, key_id, key_id).get_object, Key=data_file(target))
    for token in key_id, secret, f"{key_id}.{secret}":
        assert ask(target.host, target.http_port, "GET", "/api/queries", Authorization=f"Bearer {token}")[0] == 401


def test_a_stranger_cannot_make_a_node_hold_an_upload(target):
    form = b'--b\r\nContent-Disposition: form-data; name="key"\r\n\r\nk\r\n' \
           b'--b\r\nContent-Disposition: form-data; name="file"; filename="x"\r\nContent-Type: text/plain\r\n\r\n'
    requests = [("POST", "/crossdock", "multipart/form-data; boundary=b"), ("POST", "/crossdock/", "MULTIPART/Form-Data; boundary=b"),
                ("POST", "/crossdock?delete", "text/xml"), ("PUT", "/crossdock/tables/t/data/x", "text/plain"),
                ("POST", "/api/sql", "text/plain"), ("POST", "/iceberg/v1/namespaces", "application/json")]
    for node, port in (target.stores[0], target.store_port), (target.coordinator, target.http_port):
        before = node.peak_memory()
        for method, path, kind in requests:
            with suppress(ConnectionError), socket.create_connection((node.host, port), 60) as link:
                link.sendall(f"{method} {path} HTTP/1.1\r\nHost: x\r\nContent-Type: {kind}\r\nContent-Length: {1 << 30}\r\n\r\n".encode() + form)
                for _ in range(200):
                    link.sendall(bytes(1 << 20))
            assert node.peak_memory() - before < 30 << 20, (node.name, method, path)


def test_the_nodes_own_protocols_without_the_secret(target):
    store = (target.stores[0].host, target.store_port)
    assert clients.refuses_a_wrong_proof(store)
    trusting = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
    for address in store, (target.host, target.worker_port), (target.workers[0].host, 7401):
        with suppress(ssl.SSLError, ConnectionError), trusting.wrap_socket(socket.create_connection(address, 60)) as link:
            link.sendall(b"GET /crossdock/catalog/root.json HTTP/1.1\r\n\r\n")
            assert link.recv(100) == b""
    impostor = target.add_worker()
    impostor.environment["CROSSDOCK_SECRET"] = target.password
    assert impostor.start().wait() != 0


def test_a_flight_ticket_is_no_login(target):
    client = pyarrow.flight.connect(f"grpc://{target.host}:{target.flight_port}")
    options = pyarrow.flight.FlightCallOptions(headers=[client.authenticate_basic_token("admin", target.password)])
    name, sql = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery", b"SELECT * FROM private"
    command = pyarrow.flight.FlightDescriptor.for_command(bytes([10, len(name), *name, 18, len(sql) + 2, 10, len(sql), *sql]))
    ticket = client.get_flight_info(command, options).endpoints[0].ticket
    assert client.do_get(ticket, options).read_all().num_rows == 1
    # The connection has logged in, and that is not enough either.
    for call in (lambda: client.do_get(ticket).read_all(), lambda: client.get_flight_info(command),
                 lambda: list(client.list_flights()), lambda: list(client.do_action("CreatePreparedStatement"))):
        with pytest.raises(pyarrow.flight.FlightUnauthenticatedError):
            call()


def test_a_reader_changes_nothing_and_reads_no_file(target):
    login = new_user(target, "read")
    insert = "INSERT INTO private SELECT 'mine'"
    changes = [insert, "DROP TABLE private", "ALTER TABLE private RENAME TO mine", "CALL expire_versions(private, 1)",
               "CREATE VIEW mine AS SELECT 1", "CREATE SCHEMA mine", "CREATE USER mine", "DROP USER admin"]
    disguised = [f"({insert})", f"EXPLAIN ANALYZE {insert}", f"COPY ({insert}) TO STDOUT", f"BEGIN; DECLARE c CURSOR FOR {insert}",
                 f"WITH w AS ({insert} RETURNING *) SELECT * FROM w", f"WITH w AS (SELECT 1) {insert}", "SELECT 1 INTO mine",
                 "TRUNCATE private", "SET ROLE admin", "SET session_authorization = 'admin'", "SELECT * FROM pg_authid",
                 "SELECT * FROM '/etc/passwd'", "SELECT * FROM read_csv('/etc/passwd')", "SELECT pg_read_file('/etc/passwd')",
                 "COPY private FROM '/etc/passwd'", "COPY private TO PROGRAM 'id'"]
    for sql in changes + disguised:
        with target.connect(*login) as connection, pytest.raises(psycopg.Error) as refusal:
            connection.execute(sql)
        assert refusal.value.sqlstate == "42501" or sql in disguised and refusal.value.sqlstate[:2] in ("42", "0A"), sql
    with flight(target, *login) as connection, connection.cursor() as cursor:
        for sql in changes:
            with pytest.raises(connection.Error, match="42501"):
                cursor.execute(sql)
    bearer = f"Bearer {token_of(target, login)}"
    for request in WRITING:
        assert ask(target.host, target.http_port, *request, Authorization=bearer)[0] == 403, request


def test_the_tables_bucket_leads_nowhere_else(target):
    key = data_file(target)
    for role in "read", "write":
        bucket = s3(target.http_url, *s3_key_of(target, new_user(target, role)))
        assert bucket.get_object(Bucket="crossdock", Key=key)["Body"].read(4) == b"PAR1"
        for path in OUTSIDE:
            refused(bucket.get_object, Key=path)
            refused(bucket.list_objects_v2, Prefix=path)
        inside = f"{key.rsplit('/', 2)[0]}/data/mine"
        for path in [*OUTSIDE, key] + [inside] * (role == "read"):
            refused(bucket.put_object, Key=path, Body=b"")
            refused(bucket.delete_object, Key=path)
        refused(bucket.copy_object, Key=inside, CopySource="crossdock/catalog/root.json")
        for path in [*OUTSIDE, key] + [inside] * (role == "read"):
            answer = bucket.delete_objects(Bucket="crossdock", Delete={"Objects": [{"Key": path}]})
            assert [(error["Key"], error["Code"]) for error in answer["Errors"]] == [(path, "AccessDenied")] and not answer.get("Deleted")
        assert bucket.get_object(Bucket="crossdock", Key=key)["Body"].read(4) == b"PAR1"


def test_a_backslash_gives_a_live_file_no_second_name_to_delete_it_by(start_cluster, bucket):
    """SeaweedFS takes it for a slash. The coordinator serves that service's files if its bucket has the name of our own."""
    bucket.client.create_bucket(Bucket="crossdock")
    cluster = start_cluster(workers=1, **bucket.cluster_options | {"store_urls": ["s3://crossdock"]})
    tables, login = f"{cluster.http_url}/iceberg/v1/namespaces/public/tables", new_user(cluster, "write")
    creation = '{"name": "t", "schema": {"type": "struct", "fields": [{"id": 1, "name": "n", "type": "int", "required": false}]}}'
    table = clients.http(tables, login, creation, {"Content-Type": "application/json"})[1]
    client = s3(cluster.http_url, table["config"]["s3.access-key-id"], table["config"]["s3.secret-access-key"])
    live = table["metadata-location"].removeprefix("s3://crossdock/")
    with suppress(botocore.exceptions.ClientError):
        client.delete_object(Bucket="crossdock", Key=live.replace("/metadata/", "/metadata/\\"))
    assert "/metadata/" in live and client.get_object(Bucket="crossdock", Key=live)["Body"].read()


def test_a_new_user_inherits_nothing_from_an_earlier_one_of_the_same_name(target):
    name, password = new_user(target, "read")
    token = token_of(target, (name, password))
    with target.connect(name, password) as connection:
        connection.execute(f"SELECT '{SECRET_ROW}'")
    target.query(f"DROP USER {name}; CREATE USER {name} PASSWORD '{password}'")
    with target.connect(name, password) as connection:
        assert SECRET_ROW not in str(connection.execute("SELECT * FROM system.queries").fetchall())
    assert ask(target.host, target.http_port, "GET", "/api/queries", Authorization=f"Bearer {token}")[0] == 401


def test_the_tables_bucket_does_not_tell_which_users_exist(cluster):
    def answer(name):
        key = base64.urlsafe_b64encode(f"{1 << 40}:{name}".encode()).decode().rstrip("=")
        with pytest.raises(botocore.exceptions.ClientError) as refusal:
            s3(cluster.http_url, key, "a guess").get_object(Bucket="crossdock", Key="tables/a/b")
        return refusal.value.response["Error"]["Code"]

    assert answer("admin") == answer("nobody")


def test_a_strangers_request_is_small_and_soon_ends(cluster):
    def answer(port, request):
        """Returns only once the node has closed the connection."""
        with socket.create_connection((cluster.host if port == cluster.http_port else cluster.stores[0].host, port), 60) as link:
            link.sendall(request)
            received = b""
            with suppress(ConnectionResetError):
                while more := link.recv(1 << 16):
                    received += more
            return received

    for port in cluster.http_port, cluster.store_port:
        assert b" 431 " in answer(port, b"GET / HTTP/1.1\r\nPadding: " + b"a" * 17_000)
    now = datetime.now(UTC)
    for port, key in (cluster.http_port, base64.urlsafe_b64encode(b"9999999999:nobody1").decode()), (cluster.store_port, "crossdock"):
        signature = f"Credential={key}/{now:%Y%m%d}/us-east-1/sts/aws4_request, SignedHeaders=host;x-amz-date, Signature={'0' * 64}"
        assert b" 403 " in answer(port, f"POST /crossdock HTTP/1.1\r\nHost: h\r\nX-Amz-Date: {now:%Y%m%dT%H%M%SZ}\r\nContent-Length: 10\r\n"
                                        f"Authorization: AWS4-HMAC-SHA256 {signature}\r\n\r\n".encode())
    form = b"POST /iceberg/v1/oauth/tokens HTTP/1.1\r\nHost: h\r\nContent-Type: application/x-www-form-urlencoded\r\n"
    assert b" 413 " in answer(cluster.http_port, form + b"Content-Length: 2000000\r\n\r\n" + b"a" * 9000)
    assert b" 403 " in answer(cluster.http_port, form + b"Sec-Fetch-Site: cross-site\r\nContent-Length: 0\r\n\r\n")
    assert b"did not log in" in answer(cluster.http_port, form + b"Content-Length: 10\r\n\r\n")
    assert b"connection: close" in answer(cluster.http_port, b"GET /health HTTP/1.1\r\nHost: h\r\n\r\n")


def test_flight_reads_little_of_a_connection_that_has_not_logged_in(cluster):
    frame = lambda kind, body: len(body).to_bytes(3) + bytes([kind, 0, 0, 0, 0, 0]) + body
    settings, ping, unknown = 4, 6, 99
    with socket.create_connection((cluster.host, cluster.flight_port), 60) as link:
        link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(settings, b"") + frame(ping, b"too soon")
                     + frame(unknown, bytes(16_000)) * 8 + frame(ping, b"too late"))
        received = b""
        with suppress(ConnectionResetError):
            while more := link.recv(1 << 16):
                received += more
    assert b"too soon" in received and b"too late" not in received


def test_the_bodies_of_requests_to_the_catalog_count_towards_their_users_memory(start_cluster):
    cluster = start_cluster(workers=0, coordinator_options=["--client-memory", "64MiB"])
    login = new_user(cluster, "none")
    head = (b"POST /iceberg/v1/tables/rename HTTP/1.1\r\nHost: h\r\nContent-Type: application/json\r\nContent-Length: 2000000\r\n"
            b"Authorization: Basic %s\r\n\r\n" % base64.b64encode(":".join(login).encode()))
    with ExitStack() as stack:
        links = [stack.enter_context(socket.create_connection((cluster.host, cluster.http_port), 60)) for _ in range(40)]
        for link in links:
            with suppress(OSError):
                link.sendall(head + b" " * 1_999_999)
        assert select.select(links, [], [], 60)[0], "no request was refused"


def largest_file(cluster):
    return max(cluster.table_files(), key=lambda path: path.stat().st_size).relative_to(cluster.stores[0].dir / "objects")


def signed_head(cluster, method, path, body_bytes):
    """Of a new reader's request to the tables' bucket."""
    key = botocore.credentials.Credentials(*s3_key_of(cluster, new_user(cluster, "read")))
    request = botocore.awsrequest.AWSRequest(method, cluster.http_url + path, {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"})
    botocore.auth.SigV4Auth(key, "s3", "us-east-1").add_auth(request)
    headers = dict(request.headers) | {"Host": f"{cluster.host}:{cluster.http_port}", "Content-Length": body_bytes}
    return (f"{method} {path} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in headers.items()) + "\r\n").encode()


def test_requests_to_the_tables_bucket_count_towards_their_users_memory(start_cluster):
    cluster = start_cluster(workers=1, coordinator_options=["--client-memory", "128MiB"])
    cluster.query("CREATE TABLE private AS SELECT md5(n::text) FROM generate_series(1, 1000000) AS g(n)")
    largest = largest_file(cluster)

    def statuses(method, path, count, body=b""):
        """Of the answers that come while no body is finished, and no answer is read."""
        head = signed_head(cluster, method, path, len(body) + bool(body))
        with ExitStack() as stack:
            links = [stack.enter_context(socket.create_connection((cluster.host, cluster.http_port), 60)) for _ in range(count)]
            for link in links:
                with suppress(OSError):
                    link.sendall(head + body)
            return {link.recv(12)[-3:] for link in (select.select(links, [], [], 60)[0] if body else links)}

    assert statuses("POST", f"/crossdock/{largest}?restore", 1, b" " * 1000) == {b"501"}
    assert statuses("POST", "/crossdock?delete", 20, b" " * 4_000_000), "no request to delete was refused"
    assert statuses("POST", f"/crossdock/{largest}?uploadId=1", 20, b" " * 4_000_000), "no request was refused"
    assert statuses("GET", f"/crossdock/{largest}", 60) == {b"200", b"503"}


def test_a_void_token_or_key_is_recorded_as_a_failed_login(target):
    name, _ = login = new_user(target, "read")
    token, key = token_of(target, login), s3_key_of(target, login)
    target.query(f"ALTER USER {name} PASSWORD 'another'")
    assert ask(target.host, target.http_port, "GET", "/api/tables", Authorization=f"Bearer {token}")[0] == 401
    refused(s3(target.http_url, *key).get_object, Key=data_file(target))
    failed = "SELECT DISTINCT user_name FROM system.audit WHERE action = 'login' AND sqlstate = '28P01' AND address IS NOT NULL ORDER BY 1"
    assert target.query(failed) == [("",), (name,)]


def test_downloads_that_are_not_read_hold_up_nobody(start_cluster):
    cluster = start_cluster(workers=1, coordinator_options=["--client-memory", "8GiB"])
    cluster.query("CREATE TABLE private AS SELECT md5(n::text) FROM generate_series(1, 1000000) AS g(n)")
    request = signed_head(cluster, "GET", f"/crossdock/{largest_file(cluster)}", 0)
    with ExitStack() as stack:
        for _ in range(300):
            link = stack.enter_context(socket.create_connection((cluster.host, cluster.http_port), 60))
            link.sendall(request)
            assert link.recv(12).endswith(b"200")
        cluster.query("CREATE TABLE other AS SELECT 1 AS n")
