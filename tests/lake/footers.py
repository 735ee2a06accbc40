"""Parquet files whose footers say what is not so."""
import io
import struct
from datetime import date
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq


def parquet(values, change=None, writer=None, **options):
    """A file of one column `v`. In its footer, the first bytes of `change` are replaced by the second."""
    pq.write_table(pa.table({"v": values}), output := io.BytesIO(), **options)
    whole = output.getvalue()
    start = len(whole) - 8 - int.from_bytes(whole[-8:-4], "little")
    footer = whole[start:-8]
    if change:
        assert change[0] in footer
        footer = footer.replace(*change)
    if writer:
        footer = footer.replace(*(bytes([len(name)]) + name.encode() for name in (pq.read_metadata(output).created_by, writer)))
    return whole[:start] + footer + struct.pack("<I", len(footer)) + b"PAR1"


def packed(form, *values):
    return tuple(struct.pack(form, value) for value in values)


# The footer leaves the first value out. Each entry has the values, the change, and a condition that only the others pass.
FALSE_FOOTERS = {
    "decimal": (pa.array(map(Decimal, ["-5.00", "1.01", "9.99"]), pa.decimal128(38, 2)),
                [cents.to_bytes(16, "big", signed=True) for cents in (-500, 101)], "v > 0"),
    "integer": ([-7777, 1111, 2222], packed("<q", -7777, 1111), "v > 0"),
    "date": ([date(2030, 1, 1), date(2020, 1, 1), date(2020, 1, 2)], packed("<i", 21915, 18263), "v < '2025-01-01'"),
    "double": ([-1.5, 1.25, 2.5], packed("<d", -1.5, 1.25), "v > 0"),
    "text": (["zebra", "apple", "berry"], (b"zebra", b"berry"), "v < 'c'"),
    "nulls": ([None, "apple", "berry"], (b"\x36\x02\x28", b"\x36\x00\x28"), "v IS NOT NULL"),
}
