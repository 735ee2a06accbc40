"""Files to which 5eb2023 gave other columns than later builds do, each with the columns that its external table declares."""
import decimal
import uuid

import pyarrow as pa

NANOSECONDS = pa.array([1_700_000_000_123_456_789], pa.timestamp("ns"))
UUIDS = pa.array([uuid.UUID(int=1).bytes], pa.uuid())
PRICES = pa.array([decimal.Decimal("1.50")], pa.decimal128(5, 2))

FOLDERS = {
    "json_keys": ("", {"a.json": '{"net": 100, "gross": 119}\n'}),
    "json_later_keys": ("", {"day=1/a.json": '{"z": 1, "m": 2}\n{"y": 3, "b": 4.5}\n', "day=2/a.json": '{"z": 0.5, "a": 6}\n'}),
    "json_members": ("", {"a.json": '{"at": {"y": 1, "x": 2}, "items": [{"sku": "a", "n": 1}], "none": null, "tags": [], "void": {}}\n'}),
    "json_types": ("", {"a.json": '{"amount": 12345678901234.567, "at": "2024-01-31T08:00:00Z", "mixed": 1}\n{"mixed": "x"}\n'}),
    "json_names": ("", {"a.json": '{"id": 1, "ID": 2, "it\'s \\"so\\"": 3, "' + "long" * 20 + '": 4}\n'}),
    "json_sorted": ("", {"a.json": '{"a": 1, "b": "x"}\n'}),
    "csv_swapped": ("(lat int, lon int)", {"a.csv": "lon,lat\n53,-1\n"}),
    "csv_swapped_later": ("(lat int, lon numeric(5, 2), day int)", {"day=1/a.csv": "lat,lon\n1,2\n", "day=2/a.csv": "lon,lat\n3,4\n"}),
    "csv_shifted": ("(id int, name text)", {"a.csv": "\nnumber,id\n1,x\n"}),
    "csv_words": ("", {"a.csv": "Ann,Kiel\nBob,Ulm\n"}),
    "csv_years": ("", {"a.csv": "2023,2024\n5,6\n"}),
    "csv_declared_years": ("(a int, b int)", {"a.csv": "2023,2024\n5,6\n"}),
    "nanoseconds": ("", {"day=1/a.parquet": {"at": NANOSECONDS, "price": PRICES, "zoned": NANOSECONDS.cast(pa.timestamp("ns", "UTC"))}}),
    "clock": ("", {"a.parquet": {"at": pa.array([1_001], pa.time64("ns")), "small": pa.array([1], pa.int16()), "large": pa.array([2**63], pa.uint64())}}),
    "durations": ("", {"a.parquet": {"wait": pa.array([5], pa.duration("s"))}}),
    "uuids": ("", {"a.parquet": {"key": UUIDS, "pair": pa.StructArray.from_arrays([UUIDS, PRICES], ["key", "price"])}}),
}
