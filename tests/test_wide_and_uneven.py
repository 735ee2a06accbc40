"""Wide tables, large footers, long arrays and values that grow are read and computed within a worker's memory.

None of them may make a worker restart, which would throw away the work of every other query on it. The harness checks
each worker's peak against its budget when the cluster stops.
"""
import gzip
import json
import os
import re
from concurrent.futures import ThreadPoolExecutor

import numpy
import pyarrow
import pyarrow.parquet
import pytest
import zstandard

from harness import Running
from harness.memory import (check_answered, check_answered_or_refused, check_no_restart, is_refusal, numbers, outcome,
                            write_many_row_groups)

CARTS = ("CREATE TABLE carts AS SELECT n, array_fill(n::bigint, ARRAY[CASE WHEN n = 1 THEN 20000 ELSE 1 END]) AS items"
         " FROM generate_series(1, 20000) s(n)")  # one array has 160 kB, and the others one element


def test_one_column_of_a_wide_table_can_be_summed(watched):
    """The worker has the memory that the docs advise, and wrote the table itself."""
    cluster = watched(memory_mib=512, cores=1)
    columns = ", ".join(f"(n + {number}) % 3 AS c{number}" for number in range(200))
    cluster.query(f"CREATE TABLE wide AS SELECT {columns} FROM generate_series(1::bigint, 2400000) s(n)")
    check_answered(cluster, "SELECT sum(c0) FROM wide", [(2_400_000,)])


def test_one_column_of_a_file_with_many_row_groups_can_be_summed(watched, tmp_path):
    cluster = watched(memory_mib=1024, cores=2)
    for groups in 100, 400:  # the first is the control
        values, path = pyarrow.array(numpy.arange(groups * 1000) % 5), tmp_path / f"{groups}.parquet"
        pyarrow.parquet.write_table(pyarrow.table({f"c{n}": values for n in range(100)}), path, row_group_size=1000)
        check_answered(cluster, f"SELECT sum(c0) FROM '{path}'", [(groups * 2000,)])


def test_a_file_whose_dictionaries_do_not_all_fit_can_be_read(watched, tmp_path):
    """Hundreds of columns, as pyarrow and pandas write them by default. Each has a dictionary of a megabyte."""
    cluster, path, rows = watched(memory_mib=256, cores=1), tmp_path / "features.parquet", 130_000
    texts = pyarrow.array([None if n % 9 == 0 else f"the text of row {n}" for n in range(rows)])
    others = {"text": texts, "list": pyarrow.array([[n] * (n % 3) for n in range(rows)])}
    pyarrow.parquet.write_table(pyarrow.table({f"c{n}": numpy.arange(rows) / 4 + n for n in range(200)} | others), path)
    assert len(cluster.query(f"SELECT * FROM '{path}' LIMIT 10")) == 10
    is_right = " AND ".join(f"c{n} = c0 + {n}" for n in range(200))
    is_right += " AND coalesce(text, '') IN ('', 'the text of row ' || (c0 * 4)::int) AND c0 * 4 = ALL (list)"
    check_answered(cluster, f"SELECT count_if({is_right}), count(text) FROM '{path}' WHERE (c0 * 4)::int % 2 = 1",
                   [(rows // 2, sum(n % 9 != 0 for n in range(1, rows, 2)))])
    path.unlink()


def test_a_large_footer_keeps_to_the_budget_and_fails_no_other_query(watched, tmp_path):
    cluster, path = watched(memory_mib=256, cores=2, coordinator_options=["--client-memory", "4GiB"]), tmp_path / "0.parquet"
    write_many_row_groups(path, columns=300, groups=1000)
    cluster.query("CREATE TABLE texts AS SELECT md5(n::text) AS s FROM generate_series(1, 1000000) s(n)")
    for _ in range(4):
        culprit = Running(cluster, f"SELECT sum(c1) FROM '{path}'")
        while not culprit.is_done():
            check_answered(cluster, "SELECT count(DISTINCT s) FROM texts", [(1_000_000,)])
        assert is_refusal(culprit.error) or culprit.rows() == [(499_500,)]
    path.unlink()


def test_a_zstd_file_with_a_long_window_keeps_to_the_budget(watched, tmp_path):
    """As `zstd --long` or `zstd --ultra -22` writes it: the window is 128 MiB."""
    cluster = watched(memory_mib=512, cores=4)
    lines = b"".join(b"%d,%s\n" % (n, os.urandom(50).hex().encode()) for n in range(100_000))
    settings = zstandard.ZstdCompressionParameters.from_level(3, window_log=27, enable_ldm=True)
    with open(tmp_path / "0.csv.zst", "wb") as file, zstandard.ZstdCompressor(compression_params=settings).stream_writer(file) as text:
        text.write(b"a,b\n" + lines * 20)
    for number in range(1, 4):
        os.link(tmp_path / "0.csv.zst", tmp_path / f"{number}.csv.zst")
    cluster.query("CREATE TABLE texts AS SELECT md5(n::text) AS s FROM generate_series(1, 3000000) s(n)")
    for _ in range(2):
        assert cluster.value("SELECT count(DISTINCT s) FROM texts") == 3_000_000  # a worker in use keeps freed pages
        with ThreadPoolExecutor(4) as pool:
            results = list(pool.map(lambda _: outcome(cluster, f"SELECT count(*) FROM '{tmp_path}/*.csv.zst'"), range(4)))
        assert results == [[(8_000_000,)]] * 4
    check_no_restart(cluster, results)


def write_one_page(path, values, zstd_level):
    table = pyarrow.table({"k": range(len(values)), "v": values})
    pyarrow.parquet.write_table(table, path, compression="zstd", compression_level=zstd_level, use_dictionary=False, write_statistics=False,
                                data_page_size=1 << 30)


def test_a_parquet_page_with_a_long_zstd_window_keeps_to_the_budget(watched, tmp_path):
    """One read of the value fills a window that is as long, and the two do not fit. A page that arrives in one piece needs no window."""
    cluster, path = watched(memory_mib=256, cores=2), tmp_path / "a.parquet"
    for check, random_mib in (check_answered, 0), (check_answered_or_refused, 3):
        write_one_page(path, [os.urandom(random_mib << 20).ljust(114 << 20)], zstd_level=22)
        check(cluster, f"SELECT length(v) FROM '{path}'", [(114 << 20,)])


def test_long_strings_that_lie_together_in_one_page_are_skipped_or_reserved(watched, tmp_path):
    cluster, path = watched(memory_mib=256, cores=2), tmp_path / "a.parquet"
    write_one_page(path, [b"a" * (300 << 10)] * 1000 + [b"%d" % n for n in range(1000, 1020)], zstd_level=1)
    check_answered(cluster, f"SELECT v FROM '{path}' WHERE k IN (1001, 1019) ORDER BY k", [(b"1001",), (b"1019",)])
    write_one_page(path, [b"a" * (30 << 20)] * 10 + [b""] * 10_000, zstd_level=1)
    check_answered_or_refused(cluster, f"SELECT sum(length(v)) FROM '{path}'", [(300 << 20,)])


@pytest.mark.parametrize("codec", ["gzip", "brotli"])
def test_a_page_that_inflates_beyond_its_stated_size_is_refused_without_a_restart(watched, tmp_path, codec):
    if codec == "gzip":
        stream = gzip.compress(bytes(32 << 20)) * 32
    else:
        sink = pyarrow.BufferOutputStream()
        with pyarrow.CompressedOutputStream(sink, codec) as output:
            for _ in range(20):
                output.write(bytes(32 << 20))
        stream = sink.getvalue().to_pybytes()
    cluster, path = watched(), tmp_path / "a.parquet"
    value = os.urandom(2 * len(stream))
    table = pyarrow.table([[value]], pyarrow.schema([pyarrow.field("v", pyarrow.binary(), nullable=False)]))
    pyarrow.parquet.write_table(table, path, compression=codec, use_dictionary=False, write_statistics=False,
                                write_page_checksum=False, data_page_version="1.0")
    sql = f"SELECT length(v) FROM '{path}'"
    check_answered(cluster, sql, [(len(value),)])
    chunk, content = pyarrow.parquet.read_metadata(path).row_group(0).column(0), bytearray(path.read_bytes())
    # The page's header begins with three integers, each a tag and a varint. The last is the stored size, doubled.
    size = re.match(rb"(?:\x15([\x80-\xff]*.)){3}", content[chunk.data_page_offset:], re.DOTALL)[1]
    stored_bytes = sum((byte & 0x7f) << 7 * place for place, byte in enumerate(size)) // 2
    end = chunk.data_page_offset + chunk.total_compressed_size
    content[end - stored_bytes:end] = stream.ljust(stored_bytes, b"\0")
    (tmp_path / "b.parquet").write_bytes(content)
    result = outcome(cluster, sql.replace("a.parquet", "b.parquet"))
    check_no_restart(cluster, result)
    assert "a page cannot be decompressed" in str(result)


def with_one_page(path, value, codec, header_start, stored):
    """Writes a file of one value, whose page is made by hand. `header_start` follows the page's kind and its first size."""
    schema = pyarrow.schema([pyarrow.field("v", pyarrow.struct([pyarrow.field("bytes", pyarrow.binary(), False)]), False)])
    options = {"compression": "none", "use_dictionary": False, "write_statistics": False, "data_page_version": "1.0"}
    sink = pyarrow.BufferOutputStream()
    pyarrow.parquet.write_table(pyarrow.table([[{"bytes": value}]], schema), sink, **options)
    content = sink.getvalue().to_pybytes()
    footer_start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    sizes = re.match(rb"PAR1(?:\x15[\x80-\xff]*.){2}(\x15[\x80-\xff]*.)", content, re.DOTALL)
    header = content[:sizes.start(1)] + header_start + b"\x15" + zigzag(len(stored)) + content[sizes.end():footer_start - len(value) - 4]
    chunk_bytes, footer = zigzag(footer_start - 4), content[footer_start:-8]
    # After the column's name come its codec, its number of values, and its two sizes.
    old = b"bytes\x15\x00\x16\x02\x16" + chunk_bytes + b"\x16" + chunk_bytes
    assert old in footer
    footer = footer.replace(old, b"bytes\x15" + zigzag(codec) + b"\x16\x02\x16" + chunk_bytes + b"\x16" + zigzag(len(header) - 4 + len(stored)))
    path.write_bytes(header + stored + footer + len(footer).to_bytes(4, "little") + b"PAR1")


def zigzag(number):
    groups = [2 * number >> shift & 0x7f for shift in range(0, max(1, (2 * number).bit_length()), 7)]
    return bytes([group | 0x80 for group in groups[:-1]] + groups[-1:])


def test_no_codec_and_no_header_makes_a_page_larger_than_was_reserved(watched, tmp_path):
    cluster, path, value, lz4, zstd = watched(memory_mib=256), tmp_path / "a.parquet", b"some text " * 1000, 5, 6
    page, sql = len(value).to_bytes(4, "little") + value, f"SELECT (v).bytes FROM '{tmp_path}/a.parquet'"
    compressed = lambda content, codec: pyarrow.compress(content, codec, asbytes=True)
    hadoop = lambda part: len(part).to_bytes(4, "big") + len(block := compressed(part, "lz4_raw")).to_bytes(4, "big") + block
    for stored in hadoop(page), hadoop(page[:6000]) + hadoop(page[6000:]), compressed(page, "lz4"), compressed(page, "lz4_raw"):
        with_one_page(path, value, lz4, b"", stored)
        check_answered(cluster, sql, [(value,)])
    second_size = b"\x05\x04" + zigzag(400 << 20)
    for codec, header_start, stored in (lz4, b"", compressed(bytes(400 << 20), "lz4")), (zstd, second_size, compressed(bytes(400 << 20), "zstd")):
        with_one_page(path, value, codec, header_start, stored)
        result = outcome(cluster, sql)
        check_no_restart(cluster, result)
        assert "a page cannot be decompressed" in str(result)


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize("codec", ["gzip", "brotli", "snappy", "zstd", "lz4"])
def test_lists_in_many_pages_are_decompressed_each_to_its_own_size(cluster, tmp_path, codec, version):
    lists, name = [None if n % 7 == 0 else [str(n) * (n % 50)] * (n % 4) for n in range(5000)], f"pages_{codec}_{version[0]}"
    pyarrow.parquet.write_table(pyarrow.table({"n": range(5000), "v": lists}), tmp_path / "a.parquet", compression=codec,
                                data_page_version=version, data_page_size=1000, write_batch_size=10)
    cluster.query(f"CREATE LOCATION {name} '{tmp_path}'")
    assert cluster.query(f"SELECT n, v FROM '{tmp_path}/a.parquet' ORDER BY n") == list(enumerate(lists))
    cluster.query(f"DROP LOCATION {name}")


def test_a_gigabyte_of_strings_that_share_one_prefix_can_be_read(watched, tmp_path):
    cluster, path = watched(), tmp_path / "a.parquet"
    table = pyarrow.table({"v": pyarrow.chunked_array([pyarrow.array(["x" * (1 << 20)])] * 1024)})
    pyarrow.parquet.write_table(table, path, use_dictionary=False, write_statistics=False, column_encoding="DELTA_BYTE_ARRAY",
                                data_page_size=1 << 30)
    check_answered(cluster, f"SELECT sum(octet_length(v)) FROM '{path}'", [(1 << 30,)])


def test_a_large_parameter_keeps_to_the_budget(watched):
    cluster = watched(memory_mib=256, cores=2, coordinator_options=["--client-memory", "4GiB"])
    cluster.query("CREATE TABLE texts AS SELECT md5(n::text) AS s FROM generate_series(1, 4000000) s(n)")
    counts = ", ".join(f"count(*) FILTER (WHERE s {test} %(text)s)" for test in ("<", ">", "=", "<>"))
    result = outcome(cluster, f"SELECT {counts} FROM texts", {"text": "z" + os.urandom(7_000_000).hex()})
    check_no_restart(cluster, result)
    assert result == [(4_000_000, 0, 0, 4_000_000)] or is_refusal(result)


def test_a_plan_that_is_too_large_for_a_task_restarts_no_worker(watched):
    cluster = watched(memory_mib=256, coordinator_options=["--client-memory", "4GiB"])
    result = outcome(cluster, f"SELECT {', '.join(f'median(a + {n})' for n in range(700))} FROM t")
    check_no_restart(cluster, result)
    assert result == [tuple(500.5 + n for n in range(700))] or is_refusal(result)


def test_a_table_whose_long_lists_lie_together_can_be_read(watched):
    """No value has more than 400 kB, and Crossdock wrote the table itself."""
    cluster = watched()
    cluster.query("CREATE TABLE lists AS SELECT CASE WHEN n <= 1500 THEN array_fill(n::bigint, ARRAY[50000]) ELSE ARRAY[n] END AS list"
                  " FROM generate_series(1, 200000) s(n)")
    check_answered(cluster, "SELECT sum(cardinality(list)) FROM lists", [(1500 * 50_000 + 198_500,)])


@pytest.mark.parametrize("kind", ["beside_a_list", "lz4", "shared_prefixes"])
def test_a_file_of_long_strings_can_be_read(watched, tmp_path, kind):
    cluster, path = watched(), tmp_path / "texts.parquet"
    if kind == "shared_prefixes":
        texts, options = ["x" * 100_000 + f"{n:04}" for n in range(8000)], {"use_dictionary": False, "column_encoding": "DELTA_BYTE_ARRAY"}
    else:
        texts, options = [f"{n:08}" * 125_000 if n < 800 else "" for n in range(200_000)], {"write_batch_size": 1}
    table = pyarrow.table({"text": texts} | ({"tags": [["a"]] * len(texts)} if kind == "beside_a_list" else {}))
    pyarrow.parquet.write_table(table, path, compression="lz4" if kind == "lz4" else "zstd", **options)
    total = sum(map(len, texts))
    if kind == "beside_a_list":
        check_answered(cluster, f"SELECT sum(octet_length(text)) FROM '{path}'", [(total,)])  # the control
        check_answered(cluster, f"SELECT sum(octet_length(text)), count(tags) FROM '{path}'", [(total, len(texts))])
    else:
        check_answered(cluster, f"SELECT sum(octet_length(text)) FROM '{path}'", [(total,)])


@pytest.mark.parametrize("statement", ["delete", "export"])
def test_a_table_whose_long_strings_lie_together_can_be_written_again(watched, tmp_path, statement):
    cluster = watched()
    text = "CASE WHEN n <= 800 THEN repeat(md5(n::text), 30000) ELSE '' END"
    cluster.query(f"CREATE TABLE pages AS SELECT n, {text} AS text, {text}::bytea AS raw, to_jsonb({text}) AS parsed, ARRAY['a'] AS tags"
                  " FROM generate_series(1, 200000) s(n)")
    if statement == "delete":
        check_answered(cluster, "DELETE FROM pages WHERE n = 5", 1)
    else:
        check_answered(cluster, f"COPY (SELECT * FROM pages WHERE n < 200) TO '{tmp_path}/pages.csv.zst'", 199)


def test_an_as_of_join_carries_arrays(watched):
    """A hundred embeddings of 32 kB each."""
    cluster = watched(memory_mib=256)
    cluster.query("CREATE TABLE events AS SELECT n::bigint AS at FROM generate_series(1, 40000) s(n)")
    cluster.query("CREATE TABLE models AS SELECT n::bigint * 500 AS at, array_fill(n::float8, ARRAY[4096]) AS weights FROM generate_series(0, 99) s(n)")
    expected = [(40_000 * 4096,)]
    check_answered(cluster, "SELECT sum(cardinality(weights)) FROM events e JOIN models m ON m.at = e.at / 500 * 500", expected)  # the control
    check_answered(cluster, "SELECT sum(cardinality(weights)) FROM events e ASOF JOIN models m ON e.at >= m.at", expected)


def test_a_window_repeats_a_long_array(watched):
    cluster = watched()
    cluster.query(CARTS)
    check_answered(cluster, "SELECT sum(cardinality(first)) FROM (SELECT first_value(items) OVER (ORDER BY n) AS first FROM carts) q",
                   [(20_000 * 20_000,)])


def test_sliding_frames_read_a_long_array_many_times(watched):
    cluster = watched(memory_mib=256)
    cluster.query(CARTS.replace("n = 1 THEN 20000", "n % 2000 = 1 THEN 200000"))
    sql = "SELECT max(n) FROM (SELECT count(DISTINCT items) OVER (ORDER BY n ROWS 300 PRECEDING) AS n FROM carts WHERE n < 600) q"
    check_answered(cluster, sql, [(301,)])


def test_a_case_that_picks_one_long_array(watched):
    """The table and the result have under 1 MB."""
    cluster = watched()
    cluster.query(CARTS)
    check_answered(cluster, "SELECT sum(cardinality(CASE WHEN n = 1 THEN items || 0::bigint ELSE items END)) FROM carts", [(40_000,)])


def test_a_constant_array_in_a_case(watched):
    cluster = watched()
    cluster.query("CREATE TABLE many AS SELECT n::bigint AS n FROM generate_series(1, 20000) s(n)")
    constant = "'{" + ",".join(map(str, range(20_000))) + "}'::bigint[]"
    check_answered(cluster, f"SELECT sum(cardinality(CASE WHEN n > 1 THEN {constant} ELSE ARRAY[n] END)) FROM many", [(19_999 * 20_000 + 1,)])
    check_answered(cluster, f"SELECT count((ARRAY[{{'items': {constant}}}])[n % 2]) FROM many", [(10_000,)])


def test_a_function_copies_a_large_constant_for_each_row(watched):
    """No value has more than 200 kB."""
    cluster, text = watched(memory_mib=256), "repeat('x', 200000)"
    cluster.query("CREATE TABLE many AS SELECT n::int AS n FROM generate_series(1, 3000) s(n)")
    for call in (f"substr({text}, n)", f"split_part({text}, n::text, 1)", f"jsonb_build_object('a', {text}) - n::text",
                 "trim_array(array_fill(0::bigint, ARRAY[25000]), n)"):
        check_answered(cluster, f"SELECT count({call}) FROM many", [(3000,)])


@pytest.mark.parametrize("sql, expected", [
    ("SELECT cardinality(('{' || repeat('1,', 4000000) || a || '}')::text[]) FROM t WHERE a = 1", 4_000_001),
    ("SELECT length(('[' || repeat('1e400,', 1000000) || a || ']')::jsonb::text) FROM t WHERE a = 1", 403_000_003),
    ("SELECT length(jsonb_pretty((repeat('[', 190) || repeat('1,', 500000) || a || repeat(']', 190))::jsonb)) > 0 FROM t WHERE a = 1", True),
], ids=["text_to_array", "text_to_jsonb", "indented_json"])
def test_a_conversion_that_grows_is_answered_or_refused_without_a_restart(watched, sql, expected):
    check_answered_or_refused(watched(memory_mib=256), sql, [(expected,)])


def test_json_lines_with_many_different_keys_can_be_read(watched, tmp_path):
    """Each line has under 100 bytes."""
    cluster, path = watched(), tmp_path / "events.json"
    lines = ({"id": n, "attributes": [{f"k{(n + place) % 1500}": 1} for place in range(5)]} for n in range(12_000))
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    check_answered(cluster, f"SELECT count(id) FROM '{path}'", [(12_000,)])  # the control
    check_answered(cluster, f"SELECT count(attributes) FROM '{path}'", [(12_000,)])


def test_json_lines_that_begin_with_a_long_line_can_be_read(cluster, tmp_path):
    lines = "".join(json.dumps({"id": n, "body": "word " * 600_000}) + "\n" for n in range(3)).encode()
    (tmp_path / "a.json").write_bytes(lines)
    (tmp_path / "b.json.gz").write_bytes(gzip.compress(lines))
    cluster.query(f"CREATE LOCATION long_lines '{tmp_path}'")
    for name in "a.json", "b.json.gz":
        assert cluster.query(f"SELECT sum(id), sum(length(body)) FROM '{tmp_path}/{name}'") == [(3, 9_000_000)]
    (tmp_path / "c.json").write_bytes(lines.replace(b"word", b"two words"))
    assert cluster.value(f"SELECT sum(length(body)) FROM read_json('{tmp_path}/c.json', columns => 'body text')") == 18_000_000
    cluster.query("DROP LOCATION long_lines")


@pytest.mark.parametrize("sql", [
    "SELECT count(*) FROM documents WHERE cardinality(string_to_array(body, ' ')) > 5",
    "SELECT count(*) FROM documents JOIN t ON a = id AND 'word' || a = ANY (string_to_array(body, ' '))",
], ids=["where", "join"])
def test_a_condition_has_as_much_memory_as_the_select_list(watched, sql):
    """Each document has 700 kB or less, and the worker has nearly 2 GB."""
    cluster = watched(memory_mib=1900)
    cluster.query("CREATE TABLE documents AS SELECT n AS id, repeat('word' || n || ' ', 100000) AS body FROM generate_series(1, 20) s(n)")
    check_answered(cluster, "SELECT count_if(cardinality(string_to_array(body, ' ')) > 5) FROM documents", [(20,)])  # the control
    check_answered(cluster, sql, [(20,)])


@pytest.mark.parametrize("call, expected", [
    ("percentile_disc((SELECT 0.5)) WITHIN GROUP (ORDER BY n)", 2_000_000),
    ("median(DISTINCT n)", 2_000_000.5),
    ("count(DISTINCT n ORDER BY n)", 4_000_000),
    (f"(percentile_disc(ARRAY{[n / 200 for n in range(200)]}) WITHIN GROUP (ORDER BY n))[101]", 2_000_000),
    ("percentile_cont((SELECT ARRAY[0.5, NULL])) WITHIN GROUP (ORDER BY n)", [2_000_000.5, None]),
    ("regr_count(DISTINCT n, n % 2)", 4_000_000),
], ids=["computed_fraction", "distinct_median", "ordered_count", "many_fractions", "computed_fractions", "distinct_pairs"])
def test_an_aggregate_with_a_small_result_spills(watched, call, expected):
    cluster = watched(memory_mib=256)
    cluster.query("CREATE TABLE many AS SELECT n::bigint AS n FROM generate_series(1, 4000000) s(n)")
    control = "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY n), count(DISTINCT n) FROM many"
    check_answered(cluster, control, [(2_000_000, 4_000_000)])
    check_answered(cluster, f"SELECT {call} FROM many", [(expected,)])


def test_a_computed_fraction_means_what_a_constant_one_does(cluster):
    rows = "(SELECT n % 3 AS k, nullif(n * 7 % 11, 0) AS v FROM generate_series(1, 100) s(n)) r"
    for function in "percentile_cont", "percentile_disc":
        sql = f"SELECT {function}({{}}::float8) WITHIN GROUP (ORDER BY v DESC) FROM {rows} GROUP BY k ORDER BY k".format
        for fraction in "0", "0.37", "1", "NULL":
            assert cluster.query(sql(f"(SELECT {fraction}::float8)")) == cluster.query(sql(fraction))
        for fraction in "1.5", "-1", "'NaN'":
            assert outcome(cluster, sql(f"(SELECT {fraction}::float8)")).sqlstate == "22003"


def test_a_computed_list_of_fractions_gives_what_each_does_alone(cluster):
    rows = "(SELECT n % 4 AS k, CASE WHEN n % 4 > 0 THEN nullif(n * 7 % 311, 0) END AS v FROM generate_series(1, 1000) s(n)) r"
    fractions = ["1", "0.37", "NULL", "0", "0.5", "0.37", "0.999"]
    for call in ("percentile_cont({}) WITHIN GROUP (ORDER BY v DESC)", "percentile_disc({}) WITHIN GROUP (ORDER BY v::text)",
                 "percentile_cont({}) WITHIN GROUP (ORDER BY v * interval '1 hour') FILTER (WHERE v % 2 = 0)"):
        of_groups = lambda value: f"SELECT {value} FROM {rows} GROUP BY k ORDER BY k"
        of_list = lambda elements: of_groups(call.format(f"(SELECT {elements}::float8[])"))
        each = cluster.query(of_groups(", ".join(call.format(f"{fraction}::float8") for fraction in fractions)))
        assert cluster.query(of_list(f"ARRAY[{', '.join(fractions)}]")) == [(None,)] + [(list(row),) for row in each[1:]]
        assert cluster.query(of_list("'{}'")) == [(None,)] + [([],)] * 3
        assert cluster.query(of_list("NULL")) == [(None,)] * 4
        assert outcome(cluster, of_list("'{0.5, 1.5}'")).sqlstate == "22003"


def test_distinct_pairs_are_counted_beside_other_calls(cluster):
    rows = [(n % 2, n % 7 or None, n % 5) for n in range(1, 101)]
    sql = ("SELECT regr_count(DISTINCT a, b), regr_count(DISTINCT a, k) FILTER (WHERE b = 1), count(DISTINCT a), count(*)"
           " FROM (SELECT n % 2 AS k, nullif(n % 7, 0) AS a, n % 5 AS b FROM generate_series(1, 100) s(n)) r GROUP BY k")
    assert cluster.query(sql) == [(len({row for row in rows if row[0] == k and row[1]}), 6, 6, 50) for k in (0, 1)]


@pytest.mark.parametrize("sql", [
    "SELECT count(*) FROM (SELECT row_number() OVER (ORDER BY repeat(md5(n::text), 30)) AS place FROM {}) q WHERE place > 0",
    "SELECT count(*) FROM (SELECT DISTINCT repeat(md5(n::text), 30) FROM {}) q",
], ids=["a sort", "an aggregate"])
def test_an_operator_that_could_spill_leaves_room_for_a_long_row(watched, sql):
    """The long rows come so often that one meets the operator when that has nearly filled the memory."""
    cluster = watched(memory_mib=256)
    rows = "generate_series(1, 200000) s(n) WHERE cardinality(string_to_array(repeat('x', (n % 5000 = 0)::int * 500000), NULL)) >= 0"
    with cluster.connect(options="-c crossdock.task_bytes=1099511627776") as connection:
        assert connection.execute(sql.format(rows)).fetchall() == [(200000,)]


def test_a_wide_argument_of_lead_that_fails_for_a_row_which_nobody_reads(cluster):
    sql = "SELECT lead(repeat('x', 60000) || 10 / (n - 1)) OVER (ORDER BY n) AS text FROM generate_series(1, 3000) s(n)"
    assert cluster.query(f"SELECT count(text), min(length(text)) FROM ({sql}) q") == [(2999, 60001)]


def test_rows_of_many_megabytes_are_worked_on_or_refused_before_they_are_copied(watched):
    cluster = watched(memory_mib=256)
    statements = ["SELECT count(*) FROM (SELECT DISTINCT text FROM {0}) q",
                  "SELECT count(longest) FROM (SELECT max(text) AS longest FROM {0} GROUP BY a) q",
                  "SELECT count(text) FROM (SELECT text FROM {0} ORDER BY text DESC LIMIT 100) q",
                  "SELECT count(*) FROM {0} JOIN {0}_again USING (text)",
                  "CREATE TABLE copy{1} AS SELECT * FROM {0}"]
    for megabytes in 10, 19, 27:
        rows = f"(SELECT a, repeat(chr(64 + a), {megabytes}000000) AS text FROM t WHERE a <= 12) long"
        for statement in statements:
            result = outcome(cluster, statement.format(rows, megabytes))
            check_no_restart(cluster, result)
            assert result in ([(12,)], 12) or (megabytes > 10 and is_refusal(result)), (statement, result)
            assert "the task needs" not in str(result), "only the watchdog stopped it"
    windows = ", ".join(f"max(text) OVER (ORDER BY a + {n})" for n in range(16))
    result = outcome(cluster, f"SELECT {windows} FROM (SELECT a, repeat('x', 3000000 * a) AS text FROM t WHERE a = 1) one")
    check_no_restart(cluster, result)
    assert is_refusal(result)


def test_a_running_string_agg_over_small_partitions(watched):
    """The largest result has under 1 MB."""
    cluster = watched(memory_mib=256)
    cluster.query("CREATE TABLE notes AS SELECT n, repeat(md5(n::text), 300) AS text FROM generate_series(0, 999) s(n)")
    check_answered(cluster, "SELECT max(octet_length(so_far)) FROM (SELECT string_agg(text, '') OVER (PARTITION BY n / 100 ORDER BY n) AS so_far"
                   " FROM notes) q", [(960_000,)])


@pytest.mark.parametrize("sql, expected", [
    ("SELECT count(*) FROM generate_series(timestamp '2024-01-01', timestamp '2024-02-01', interval '1 second')", 31 * 86400 + 1),
    ("SELECT count(*) FROM generate_series(1, (SELECT max(a) * 30000 FROM t))", 30_000_000),
    ("SELECT count(*) FROM (SELECT generate_series(1, a * 30000) FROM t WHERE a = 1000) q", 30_000_000),
    ("SELECT count(*) FROM (SELECT generate_series(1, a * 30000) % 7 FROM t WHERE a = 1000 GROUP BY 1) q", 7),
    ("SELECT count(*) FROM (SELECT generate_series(1, 30000000), generate_series(1, 2), unnest(ARRAY[1])) q", 30_000_000),
    (f"WITH pairs AS (SELECT a.x::bigint * 3000 + b.x AS n FROM {numbers(3000)} a(x), {numbers(3000)} b(x))"
     " SELECT (SELECT max(n) FROM pairs) - (SELECT min(n) FROM pairs)", 8_999_999),
], ids=["seconds_of_a_month", "computed_bound", "select_list", "group_key", "side_by_side", "shared_rows"])
def test_generated_rows_need_not_fit_in_memory(watched, sql, expected):
    cluster = watched(memory_mib=1024)
    check_answered(cluster, "SELECT count(*) FROM generate_series(1, 30000000)", [(30_000_000,)])  # the control
    check_answered(cluster, sql, [(expected,)])


@pytest.mark.parametrize("value, expected", [
    ("(SELECT sum(n * 2) FROM unnest(long) n WHERE n % 2 = 0)", 200_000 * 100_001),
    ("(SELECT n FROM unnest(long) n ORDER BY n DESC LIMIT 1)", 200_000),
    ("(SELECT sum(length(upper(wide || n))) FROM unnest(short) n)", 3000 * 100_000 + len("".join(map(str, range(1, 3001))))),
    ("(SELECT sum(long[n]) FROM unnest(short[:400]) n)", 200 * 401),
], ids=["long_array", "sorted", "wide_text_for_each_element", "long_array_for_each_element"])
def test_a_subquery_over_one_rows_elements_stays_within_memory(watched, value, expected):
    cluster = watched(memory_mib=256)
    cluster.query("CREATE TABLE one AS SELECT array_agg(n ORDER BY n) AS long, array_agg(n ORDER BY n) FILTER (WHERE n <= 3000) AS short,"
                  " repeat('x', 100000) AS wide FROM generate_series(1, 200000) s(n)")
    check_answered(cluster, f"SELECT {value} FROM one", [(expected,)])


def test_the_parts_of_a_long_series_follow_each_other(cluster):
    sql = "SELECT n, place FROM generate_series(200000, (SELECT 0), -2) WITH ORDINALITY s(n, place)"
    assert cluster.query(sql) == [(200_000 - 2 * place, place + 1) for place in range(100_001)]
    sql = "SELECT a, generate_series(a, 70000) FROM (VALUES (2), (1)) v(a) ORDER BY a"
    assert cluster.query(sql) == [(a, n) for a in (1, 2) for n in range(a, 70_001)]


def test_a_long_series_keeps_step_with_the_lists_beside_it(cluster):
    sql = ("SELECT generate_series(1, 70000), generate_series(40000, 1, -1), unnest(ARRAY(SELECT -n FROM generate_series(1, 100000) s(n))),"
           " unnest(NULL::text[]), generate_series(1, 0)")
    within = lambda n, count, value: value if n <= count else None
    assert cluster.query(sql) == [(within(n, 70_000, n), within(n, 40_000, 40_001 - n), -n, None, None) for n in range(1, 100_001)]


@pytest.mark.parametrize("ending", ["csv.zst", "json.zst"])
def test_lists_and_maps_that_share_a_long_string_can_be_exported_as_text(watched, tmp_path, ending):
    cluster, offsets = watched(memory_mib=256), numpy.arange(1001, dtype="int32")
    texts = pyarrow.DictionaryArray.from_arrays(numpy.zeros(1000, "int32"), pyarrow.array(["x" * 200_000]))
    columns = {"list": pyarrow.ListArray.from_arrays(offsets, texts), "map": pyarrow.MapArray.from_arrays(offsets, offsets[:-1], texts)}
    pyarrow.parquet.write_table(pyarrow.table(columns), tmp_path / "shared.parquet", store_schema=False)
    check_answered(cluster, f"COPY (SELECT * FROM '{tmp_path}/shared.parquet') TO '{tmp_path}/out.{ending}'", 1000)


def test_a_small_input_that_grows_without_bound_is_refused_in_advance(watched, tmp_path):
    cluster = watched(memory_mib=256)
    with pyarrow.CompressedOutputStream(str(tmp_path / "commas.csv.zst"), "zstd") as output:
        output.write(b"a,b\n" + b"1,x\n" * 200_000 + b"," * 20_000_000)
    for value, sqlstate in [
        ("array_replace(array_fill({'k': ARRAY[a]}, ARRAY[20000]), {'k': ARRAY[1]}, {'k': array_fill(1, ARRAY[50000])})", "53200"),
        ("array_replace(array_fill('x' || a, ARRAY[20000]), 'x1', repeat('x', 100000))::text", "53200"),
        ("percentile_disc(array_fill(1.0, ARRAY[5000])) WITHIN GROUP (ORDER BY array_fill(a, ARRAY[100000]))", "53200"),
        ("a::text ~ repeat('(a|b)', 1000000)", "2201B"),
        ("a::text SIMILAR TO repeat('%_a', 3000000)", "2201B"),
        ("repeat('1 ', 10000000 + a)::timestamp", "22007"),
        (f"(SELECT max(b) FROM '{tmp_path}/commas.csv.zst')", "22P04"),
    ]:
        result = outcome(cluster, f"SELECT {value} FROM t WHERE a = 1")
        check_no_restart(cluster, result)
        assert result.sqlstate == sqlstate and "the task needs" not in str(result), value


def test_a_line_with_millions_of_elements_is_counted_before_it_is_converted(watched, tmp_path):
    cluster = watched(memory_mib=256)
    (tmp_path / "a.json").write_text('{"v":[1]}\n' * 200_000 + '{"v":[' + "1," * 6_000_000 + "1]}\n")
    check_answered_or_refused(cluster, f"SELECT sum(cardinality(v)) FROM '{tmp_path}/a.json'", [(6_200_001,)])
    (tmp_path / "a.csv").write_text('v\n"{' + "1," * 6_000_000 + '1}"\n')
    sql = f"SELECT sum(cardinality(v)) FROM read_csv('{tmp_path}/a.csv', columns => 'v bigint[]', header => true)"
    check_answered_or_refused(cluster, sql, [(6_000_001,)])


def test_members_that_a_file_lacks_are_filled_in_a_few_rows_at_a_time(watched, tmp_path):
    cluster, wide = watched(memory_mib=256), pyarrow.struct([(f"k{n}", pyarrow.string()) for n in range(1000)])
    pyarrow.parquet.write_table(pyarrow.table({"v": pyarrow.nulls(1, pyarrow.list_(wide))}), tmp_path / "a.parquet")
    pyarrow.parquet.write_table(pyarrow.table({"v": [[{"k0": "x"}] * 100] * 300}), tmp_path / "b.parquet")
    check_answered(cluster, f"SELECT sum(cardinality(v)), max((v[100]).k0) FROM '{tmp_path}/*.parquet'", [(30_000, "x")])


def test_long_values_of_fixed_length_can_be_read_from_a_dictionary(watched, tmp_path):
    values = pyarrow.chunked_array([pyarrow.array([b"x" * 100_000, None] * 50, pyarrow.binary(100_000))] * 30)
    pyarrow.parquet.write_table(pyarrow.table({"v": values}), tmp_path / "a.parquet")
    check_answered(watched(memory_mib=256), f"SELECT sum(octet_length(v)) FROM '{tmp_path}/a.parquet'", [(150_000_000,)])


def test_what_is_stored_once_and_written_out_many_times_is_counted_each_time(watched, tmp_path):
    cluster = watched(memory_mib=256)
    (tmp_path / "a.json").write_text('{"v":{"' + "k" * 50_000 + '":1}}\n' + '{"v":{}}\n' * 8000)
    check_answered(cluster, f"SELECT max(octet_length(v::text)) FROM '{tmp_path}/a.json'", [(50_009,)])
    check_answered_or_refused(cluster, f"COPY (SELECT * FROM '{tmp_path}/a.json') TO '{tmp_path}/out.json.zst'", 8001)
    check_answered(cluster, f"SELECT sum(length(concat({', '.join(['a'] * 12_000)}))) FROM t", [(12_000 * 2893,)])
    sql = f"SELECT {', '.join(['v'] * 1000)} FROM (SELECT repeat('x', 1000000 + a) AS v FROM t WHERE a = 1 LIMIT 1) q"
    check_answered_or_refused(cluster, sql, None)


def test_the_padding_of_char_is_counted_before_it_is_made(watched):
    cluster = watched(memory_mib=256)
    cluster.query("CREATE TABLE padded (code char(400000))")
    cluster.query("INSERT INTO padded SELECT a FROM t")
    check_answered(cluster, "SELECT sum(octet_length(code)) FROM padded", [(400_000_000,)])
    check_answered(cluster, "SELECT sum(octet_length(a::char(400000))) FROM t", [(400_000_000,)])
    for values in "array_fill('x' || a, ARRAY[1000])", "('{' || repeat('x,', 999) || a || '}')":
        check_answered_or_refused(cluster, f"SELECT cardinality({values}::char(10000000)[]) FROM t WHERE a = 1", [(1000,)])


def test_a_filter_that_keeps_only_the_long_rows_gives_them_a_few_at_a_time(watched):
    cluster = watched(memory_mib=256)
    cluster.query("CREATE TABLE uneven AS SELECT n, array_fill(n::bigint, ARRAY[CASE WHEN n % 400 = 0 THEN 100000 ELSE 1 END]) AS list"
                  " FROM generate_series(1, 120000) s(n)")
    check_answered(cluster, "SELECT sum(cardinality(list)) FROM uneven WHERE n % 400 = 0", [(30_000_000,)])
    check_answered(cluster, "SELECT sum(cardinality(list)) FROM generate_series(400, 120000, 400) s(n) JOIN uneven USING (n)", [(30_000_000,)])


def test_tens_of_thousands_of_constants_take_no_more_than_their_size(watched):
    cluster, each = watched(memory_mib=256), lambda template, between=", ": between.join(map(template.format, range(0, 60_000, 2)))
    check_answered(cluster, f"SELECT count(*) FROM t WHERE a / 1.0 / (a / a::numeric(9, 1)) IN ({each('{}')})", [(500,)])
    check_answered(cluster, f"SELECT count(*) FROM t WHERE ('a long string ' || a)::bytea IN ({each('$$a long string {}$$')})", [(500,)])
    check_answered(cluster, f"SELECT max(CASE a {each('WHEN {0} THEN $$a long string {0}$$', ' ')} END) FROM t WHERE a < 5", [("a long string 4",)])
    cluster.query("CREATE TABLE documents (document jsonb)")
    check_answered(cluster, f"INSERT INTO documents VALUES {each('($$[1234567890123, {}]$$)')}", 30_000)


def test_numbers_with_hundreds_of_digits_are_counted_at_their_size(watched):
    cluster = watched(memory_mib=256)
    cluster.query("CREATE TABLE amounts AS SELECT n, 400 AS places FROM generate_series(1, 3000) s(n)")
    columns = ", ".join(f"round(1.0 / (n + {number}), places)" for number in range(200))
    result = outcome(cluster, f"SELECT {columns} FROM amounts ORDER BY -n LIMIT 1")
    check_no_restart(cluster, result)
    assert isinstance(result, list), result


def test_the_groups_of_a_long_match_are_found_in_little_memory(watched):
    cluster = watched(memory_mib=256)
    sql = "SELECT length(substring(repeat('a', 14000000 + a) FROM '^(.*)(a|a.)(a*)(b?)$')) FROM t WHERE a = 1"
    check_answered(cluster, sql, [(14_000_000,)])
