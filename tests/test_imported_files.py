"""Iceberg tables that Spark's add_files has filled from other programs' Parquet."""
from datetime import datetime, timezone

import pyarrow as pa
from lake.files import write
from test_spark import spark  # noqa: F401


def test_a_filter_finds_an_imported_timestamp_of_milliseconds(start_cluster, spark, tmp_path):  # noqa: F811
    seen = datetime(2024, 1, 1, tzinfo=timezone.utc)
    write(tmp_path / "files/a.parquet", {"n": [1], "seen": pa.array([seen], pa.timestamp("ms", "UTC"))})
    spark.conf.set("spark.sql.catalog.folder", "org.apache.iceberg.spark.SparkCatalog")
    spark.conf.set("spark.sql.catalog.folder.type", "hadoop")
    spark.conf.set("spark.sql.catalog.folder.warehouse", str(tmp_path))
    spark.sql("CREATE TABLE folder.sales.t (n bigint, seen timestamp)")
    spark.sql(f"CALL folder.system.add_files('sales.t', '`parquet`.`{tmp_path}/files`')")
    metadata = tmp_path / "sales/t/metadata"
    version = (metadata / "version-hint.text").read_text().strip()
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION here '{tmp_path}'")
    cluster.query(f"CALL register_table(t, '{metadata}/v{version}.metadata.json')")
    for condition in f"= '{seen}'", "> '2020-01-01'":
        assert cluster.query(f"SELECT n FROM t WHERE seen {condition}") == [(1,)], condition
