"""No statement or message makes the coordinator take much more than its --client-memory, or keeps it from serving others."""
import os
import re
import struct
import time
import zlib
from pathlib import Path

import numpy
import psycopg
import pyarrow
import pyarrow.flight
import pyarrow.parquet
import pytest
import zstandard

from harness import Running, wait_until
from harness.memory import MIB, check_answered, check_no_restart, is_refusal, numbers, outcome, write_many_row_groups
from test_hostile_files import varint
from test_iceberg_metadata import local_catalog

# With --client-memory 512MiB, of which one user gets half.
COORDINATOR_MAY_HOLD = 1280 * MIB
DEEP_PATH = "(repeat('[', 500000) || {} || repeat(']', 500000))::json #> array_fill('0'::text, ARRAY[400000]) IS NULL"


def check_coordinator_stayed_small(cluster):
    assert cluster.coordinator.peak_memory() < COORDINATOR_MAY_HOLD
    assert "abandoned a statement" not in cluster.coordinator.log(), "only the allocator stopped it"
    assert cluster.value("SELECT count(*) FROM t") == 1000


def check_becomes_idle(node):
    def is_idle():
        before = node.cpu_seconds()
        time.sleep(1)
        return node.cpu_seconds() - before < 0.1

    cancelled_at = node.cpu_seconds()
    wait_until(is_idle, "the work to stop")
    assert node.cpu_seconds() - cancelled_at < 5


def field(number, body):
    return bytes([number << 3 | 2, len(body)]) + body


def flight_sql(name, body):
    return field(1, b"type.googleapis.com/arrow.flight.protocol.sql." + name) + field(2, body)


def put(cluster, command, batch, compression=None):
    """Sends one batch over Flight. Returns the error, if any."""
    os.environ["no_proxy"] = os.environ["NO_PROXY"] = "*"
    with pyarrow.flight.connect(f"grpc://{cluster.host}:{cluster.flight_port}") as client:
        options = pyarrow.flight.FlightCallOptions(headers=[client.authenticate_basic_token("admin", cluster.password)],
                                                   write_options=pyarrow.ipc.IpcWriteOptions(compression=compression))
        try:
            writer, _ = client.do_put(pyarrow.flight.FlightDescriptor.for_command(command(client, options)), batch.schema, options)
            writer.write_batch(batch)
            writer.close()
        except pyarrow.ArrowException as error:
            return error


def ingest(cluster, table, batch, compression=None):
    """Creates the table, or appends to it."""
    command = flight_sql(b"CommandStatementIngest", field(1, b"\x08\x01\x10\x02") + field(2, table.encode()))
    return put(cluster, lambda *_: command, batch, compression)


def execute_with_parameter(cluster, value, compression=None):
    def prepared(client, options):
        request = flight_sql(b"ActionCreatePreparedStatementRequest", field(1, b"SELECT $1 IS NULL"))
        [result] = client.do_action(pyarrow.flight.Action("CreatePreparedStatement", request), options)
        _, rest = first_field(result.body.to_pybytes())
        handle, _ = first_field(first_field(rest)[0])
        return flight_sql(b"CommandPreparedStatementUpdate", field(1, handle))

    return put(cluster, prepared, pyarrow.record_batch([value], ["p"]), compression)


def first_field(message):
    """The bytes of a Protobuf message's first field, and the rest of the message."""
    length, start = (message[1], 2) if message[1] < 128 else (message[1] - 128 + (message[2] << 7), 3)
    return message[start:start + length], message[start + length:]


def test_a_batch_of_few_of_a_tables_columns_is_ingested_in_slices(watched):
    cluster = watched()
    cluster.query(f"CREATE TABLE target (id integer, {', '.join(f'c{n} text' for n in range(200))})")
    assert ingest(cluster, "target", pyarrow.record_batch({"id": numpy.arange(500_000, dtype="int32")})) is None
    check_coordinator_stayed_small(cluster)
    assert cluster.query("SELECT count(DISTINCT id), count(c199) FROM target") == [(500_000, 0)]


def test_a_batch_whose_rows_share_a_long_string_is_ingested_in_slices(watched):
    cluster = watched()
    texts = pyarrow.DictionaryArray.from_arrays(numpy.zeros(1500, "int8"), pyarrow.array(["x" * 1_000_000]))
    lists = pyarrow.array([[n] * (n % 3) for n in range(1500)], pyarrow.large_list(pyarrow.int32()))
    assert ingest(cluster, "target", pyarrow.record_batch({"n": range(1500), "text": texts, "list": lists})) is None
    check_coordinator_stayed_small(cluster)
    sql = "SELECT sum(octet_length(text)), count_if(cardinality(list) = n % 3 AND n = ALL (list)) FROM target"
    check_answered(cluster, sql, [(1_500_000_000, 1500)])


def test_a_small_message_that_decodes_to_gigabytes_is_refused(watched):
    cluster = watched()
    zeros = pyarrow.array(numpy.zeros(5_000_000, "int64"))
    assert ingest(cluster, "small", pyarrow.record_batch({"a": zeros}), "zstd") is None
    assert "no room" in str(ingest(cluster, "large", pyarrow.record_batch({f"c{n}": zeros for n in range(50)}), "zstd"))
    count = (1 << 31) - 1
    nulls = pyarrow.ListArray.from_arrays([0, count], pyarrow.Array.from_buffers(pyarrow.null(), count, [None], null_count=count))
    assert execute_with_parameter(cluster, pyarrow.array([1])) is None
    assert "once decoded" in str(execute_with_parameter(cluster, nulls))
    assert "no room" in str(execute_with_parameter(cluster, pyarrow.array([bytes(300 * MIB)]), "zstd"))
    check_coordinator_stayed_small(cluster)


def test_long_arrays_that_a_client_sends_are_charged_before_they_are_decoded(watched):
    cluster = watched()
    cluster.query("CREATE TABLE lists (list bigint[])")
    nulls = lambda count: struct.pack(">IIIII", 1, 1, 20, count, 1) + b"\xff" * 4 * count
    with cluster.connect() as connection:
        count = lambda value, oid, format: connection.pgconn.exec_params(b"SELECT cardinality($1)", [value], [oid], [format])
        assert count(nulls(3_000_000), 1016, 1).get_value(0, 0) == b"3000000"
        assert b"no room" in count(b"{" + b"1," * 7_900_000 + b"1}", 1231, 0).error_message
        decimals = b"{" + b"1," * 5000 + b"NULL," * 5000 + b"0.125}"
        assert connection.pgconn.exec_params(b"SELECT ($1)[1] + ($1)[10001] = 1.125", [decimals], [1231], [0]).get_value(0, 0) == b"t"
        with pytest.raises(psycopg.Error, match="no room"), connection.cursor().copy("COPY lists FROM STDIN") as copy:
            copy.write(b"{" + b"1," * 12_000_000 + b"1}\n")
    check_coordinator_stayed_small(cluster)


def test_rows_that_grow_as_they_are_loaded_are_converted_a_few_at_a_time(watched):
    cluster = watched()
    cluster.query("CREATE TABLE grown (id int, document jsonb, weights float8[] DEFAULT array_fill(0.5, ARRAY[4096]))")
    with cluster.connect() as connection, connection.cursor().copy("COPY grown (id) FROM STDIN") as copy:
        copy.write(b"1\n" * 4000)
    assert ingest(cluster, "grown", pyarrow.record_batch({"document": ["[" + "1e300," * 100 + "1]"] * 1000})) is None
    assert "no room" in str(ingest(cluster, "grown", pyarrow.record_batch({"document": ["[" + "1e300," * 8_000_000 + "1]"]}), "zstd"))
    check_coordinator_stayed_small(cluster)
    check_answered(cluster, "SELECT count(document), sum(cardinality(weights)) FROM grown", [(1000, 5000 * 4096)])


def test_a_query_that_reads_no_table_cannot_fill_the_coordinator(watched):
    cluster = watched()
    constant = "'{" + "1," * 99_999 + "1}'::bigint[]"
    result = outcome(cluster, f"SELECT sum(cardinality(CASE WHEN x > 0 THEN {constant} ELSE ARRAY[x] END)) FROM {numbers(8000)} u(x)")
    check_coordinator_stayed_small(cluster)
    assert result == [(7999 * 100_000 + 1,)] or is_refusal(result)


def test_grouping_sets_times_their_columns_cannot_fill_the_coordinator(watched):
    cluster, values = watched(), lambda template, count: ", ".join(map(template.format, range(count)))
    assert is_refusal(outcome(cluster, f"SELECT 1 FROM t GROUP BY ROLLUP ({values('a + {}', 2000)})"))
    assert is_refusal(outcome(cluster, f"SELECT {values('sum(a + {})', 1000)} FROM t GROUP BY CUBE ({values('a + {}', 12)})"))
    check_coordinator_stayed_small(cluster)


def test_large_footers_cannot_fill_the_coordinator(watched, tmp_path):
    cluster = watched(memory_mib=1900)
    write_many_row_groups(tmp_path / "0.parquet", columns=300, groups=1000)
    for number in range(1, 16):
        os.link(tmp_path / "0.parquet", tmp_path / f"{number}.parquet")
    result = outcome(cluster, f"EXPLAIN SELECT sum(c1) FROM '{tmp_path}/*.parquet'")
    (tmp_path / "0.parquet").write_bytes(b"")  # a failed case keeps its folder
    check_coordinator_stayed_small(cluster)
    assert isinstance(result, list)


def write_footer(path, columns, groups, histogram_items=0):
    """A Parquet file without rows, whose column chunks say as little as they can."""
    structs = lambda items: b"\x19\xfc" + varint(len(items)) + b"".join(item + b"\0" for item in items)
    names = [b"\x05c%04d" % number for number in range(columns)]
    schema = structs([b"\x48\x01r\x15" + varint(2 * columns)] + [b"\x15\x02\x25\x00\x18" + name for name in names])
    sizes = b"\x7c\x29\xf6" + varint(histogram_items) + bytes(histogram_items) + b"\0" if histogram_items else b""
    chunk = lambda name: b"\x26\x08\x1c\x15\x02\x19\x15\0\x19\x18" + name + b"\x15\0\x16\0\x16\0\x16\0\x26\x08" + sizes + b"\0"
    group = structs([*map(chunk, names)]) + b"\x16\0\x16\0"
    footer = b"\x15\x02" + schema + b"\x16\0" + structs([group] * groups) + b"\0"
    path.write_bytes(b"PAR1" + bytes(16) + footer + len(footer).to_bytes(4, "little") + b"PAR1")


def test_a_footer_that_is_too_large_to_decode_is_refused_before_that_begins(watched, tmp_path):
    cluster = watched()
    for name, shape in {"small": (10, 10, 10), "chunks": (1000, 700), "histogram": (1, 1, 66_000_000)}.items():
        write_footer(tmp_path / f"{name}.parquet", *shape)
        result = outcome(cluster, f"EXPLAIN SELECT * FROM '{tmp_path}/{name}.parquet'")
        (tmp_path / f"{name}.parquet").unlink()
        assert isinstance(result, list) if name == "small" else is_refusal(result), result
        check_coordinator_stayed_small(cluster)


@pytest.mark.parametrize("columns, entries, padding_mib", [(1, 1, 400), (1000, 10_000, 0)], ids=["long", "wide"])
def test_a_manifest_that_is_too_large_to_decode_is_refused_without_losing_memory(watched, tmp_path, columns, entries, padding_mib):
    cluster, row = watched(), pyarrow.table({f"c{n}": [1] for n in range(columns)})
    table = local_catalog(tmp_path).create_table("n.t", row.schema, properties={"write.metadata.metrics.default": "none"})
    table.append(row)
    path = Path(table.current_snapshot().manifests(table.io)[0].manifest_path.removeprefix("file://"))
    sync = path.read_bytes()[-16:]
    header, block, _ = path.read_bytes().split(sync)
    entry = zlib.decompress(re.sub(rb"^\x02[\x80-\xff]*[\x00-\x7f]", b"", block), wbits=-15)
    block = zstandard.compress(entry * entries + bytes(padding_mib * MIB))
    header = header.replace(b"\x0edeflate", b"\x12zstandard")
    path.write_bytes(header + sync + varint(2 * entries) + varint(2 * len(block)) + block + sync)
    result = outcome(cluster, f"CALL register_table(huge, '{table.metadata_location}'); EXPLAIN SELECT * FROM huge")
    assert is_refusal(result), result
    check_coordinator_stayed_small(cluster)


def test_others_are_served_while_a_plan_is_cut_into_stages_and_a_cancel_stops_that(watched):
    cluster = watched(memory_mib=1900, coordinator_options=["--client-memory", "16GiB"])
    cluster.coordinator.environment["TOKIO_WORKER_THREADS"] = "1"
    cluster.coordinator.restart()
    cluster.restore()
    query = Running(cluster, f"SELECT {', '.join(f'median(a + {n})' for n in range(1600))} FROM t")
    # A query is queued from when it has been bound until its first stage starts.
    query.wait_until(lambda: cluster.value("SELECT count(*) FROM system.queries WHERE state = 'queued' AND sql LIKE 'SELECT median%'"),
                     "the query was bound")
    enough = cluster.coordinator.cpu_seconds() + 1
    query.wait_until(lambda: cluster.coordinator.cpu_seconds() > enough, "its plan was being cut")
    assert cluster.value("SELECT 1") == 1
    query.cancel()
    check_becomes_idle(cluster.coordinator)


@pytest.mark.parametrize("role", ["coordinator", "worker"])
def test_a_cancel_reaches_a_long_path_into_deep_json(watched, role):
    cluster = watched()
    node, sql = {"coordinator": (cluster.coordinator, "SELECT " + DEEP_PATH.format("'1'")),
                 "worker": (cluster.workers[0], f"SELECT {DEEP_PATH.format('a')} FROM t WHERE a = 1")}[role]
    enough, query = node.cpu_seconds() + 1, Running(cluster, sql)
    query.wait_until(lambda: node.cpu_seconds() > enough, "the call began")
    query.cancel()
    check_becomes_idle(node)
    check_no_restart(cluster, query.error)


@pytest.mark.parametrize("name, text", [
    ("a.csv", lambda names: ",".join(names)),
    ("a.json", lambda names: "{" + ",".join(f'"{name}":1' for name in names) + "}"),
], ids=["csv", "json"])
def test_a_file_with_tens_of_thousands_of_columns_is_refused_at_once(watched, tmp_path, name, text):
    (tmp_path / name).write_text(text(f"{number:x}" for number in range(45_000)) + "\n")
    with pytest.raises(psycopg.errors.StatementTooComplex, match=r"more than \d+ columns"):
        watched().query(f"SELECT count(*) FROM '{tmp_path / name}'")


def test_a_table_has_at_most_as_many_columns_as_a_query_can_select(watched):
    cluster = watched()
    create = lambda count: f"CREATE TABLE wide ({', '.join(f'c{n} int' for n in range(count))})"
    assert outcome(cluster, create(1665)).sqlstate == "54001"
    cluster.query(create(1664))
    assert outcome(cluster, "ALTER TABLE wide ADD COLUMN more int").sqlstate == "54001"


def test_a_result_may_hold_a_very_long_array(watched):
    cluster = watched(memory_mib=1900, cores=1, coordinator_options=["--client-memory", "4GiB"])
    with cluster.connect() as connection:
        sql = "SELECT array_agg(repeat(md5(a::text), 2000)::bytea) FROM t"
        [[values]] = connection.execute(sql, binary=True).fetchall()
    assert sum(map(len, values)) == 64_000_000


def test_one_long_value_that_hundreds_of_expressions_give_is_counted_for_each(watched):
    """On the coordinator, and on a worker."""
    cluster = watched(memory_mib=256)
    cases = ", ".join(f"CASE WHEN a < {n + 2} THEN text END" for n in range(400))
    windows = ", ".join(f"first_value(items) OVER (ROWS {n} PRECEDING)" for n in range(400))
    for source in ["unnest(ARRAY[1]) u(a)", "t WHERE a = 1"]:
        row = f"(SELECT a, repeat('x', 3000000 * a) AS text, array_fill(a, ARRAY[700000]) AS items FROM {source}) one"
        for sql in [f"SELECT DISTINCT {cases} FROM {row}", f"SELECT row_number() OVER (PARTITION BY {cases}) FROM {row}",
                    f"SELECT {windows} FROM {row}"]:
            result = outcome(cluster, sql)
            check_no_restart(cluster, result)
            assert is_refusal(result) and "the task needs" not in str(result)
            check_coordinator_stayed_small(cluster)


def test_states_for_every_value_stay_within_the_clients_memory(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, reuse=True, coordinator_options=["--client-memory", "128MiB"])
    row = numpy.arange(2000 * 2000)
    columns = {"depot": (row % 2000).astype("int32")} | {name: row % 7 + place for place, name in enumerate("abcd")}
    pyarrow.parquet.write_table(pyarrow.table(columns), tmp_path / "events.parquet", row_group_size=2000)
    cluster.load("events", tmp_path / "events.parquet")
    totals = ", ".join(f"sum({name}), max({name})" for name in "abcd")
    peak_mib = {}
    with cluster.connect() as connection:
        for result_cache in "off", "on":
            connection.execute(f"SET result_cache = {result_cache}")
            for depot in range(4):
                assert connection.execute(f"SELECT count(*), {totals} FROM events WHERE depot = {depot}").fetchone()[0] == 2000
            peak_mib[result_cache] = cluster.coordinator.peak_memory() >> 20
    assert peak_mib["on"] - peak_mib["off"] <= 128, peak_mib
