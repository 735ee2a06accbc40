"""A local Spark session that works on Iceberg REST catalogs."""
import os
import shutil
import subprocess
import uuid

from harness import ROOT, require


def start_spark(folder, cores=2, memory="2g"):
    require(shutil.which("java") and shutil.which("mvn"), "Java and Maven, to run Spark")
    from pyspark.sql import SparkSession  # slow to import, and few tests need it

    jars = subprocess.run([ROOT / "scripts/install-spark"], stdout=subprocess.PIPE, text=True, check=True).stdout.strip()
    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    spark = SparkSession.builder.master(f"local[{cores}]").config(map={
        "spark.driver.extraClassPath": f"{jars}/*",
        "spark.driver.memory": memory,
        "spark.local.dir": str(folder),
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        # That cache keeps equality deletes in the type that they were first read in, and misses them once the key is widened.
        "spark.sql.iceberg.executor-cache.enabled": "false",
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.shuffle.partitions": str(cores),
        "spark.sql.warehouse.dir": f"{folder}/warehouse",
    }).getOrCreate()
    spark.sparkContext.setLogLevel("OFF")
    return spark


def attach(spark, properties):
    """Tell Spark of a REST catalog, and return the name that it has there."""
    name = f"catalog_{uuid.uuid4().hex[:8]}"
    spark.conf.set(f"spark.sql.catalog.{name}", "org.apache.iceberg.spark.SparkCatalog")
    usual = {"type": "rest", "cache-enabled": "false", "io-impl": "org.apache.iceberg.aws.s3.S3FileIO"}
    for key, value in (usual | properties).items():
        spark.conf.set(f"spark.sql.catalog.{name}.{key}", value)
    return name


def attach_crossdock(spark, cluster):
    return attach(spark, {"uri": f"{cluster.http_url}/iceberg", "rest.auth.type": "basic",
                          "rest.auth.basic.username": "admin", "rest.auth.basic.password": cluster.password})


def java_table(spark, name):
    return spark._jvm.org.apache.iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, name)


def delete_by_equality(spark, name, columns, keys, beside=None):
    """Spark's SQL never writes equality deletes, so this calls Iceberg's Java writer, as Flink does.

    `keys` are tuples of values. They are deleted in the partition of the data file `beside`, if one is given.
    """
    iceberg, table = spark._jvm.org.apache.iceberg, java_table(spark, name)
    schema = table.schema().select(list(columns))
    field_ids = spark.sparkContext._gateway.new_array(spark._jvm.int, len(columns))
    for index, column in enumerate(columns):
        field_ids[index] = schema.findField(column).fieldId()
    factory = iceberg.data.GenericFileWriterFactory.Builder(table).equalityFieldIds(field_ids).equalityDeleteRowSchema(schema).build()
    file = table.io().newOutputFile(f"{table.location()}/data/{uuid.uuid4()}-deletes.parquet")
    spec = table.specs().get(beside.specId()) if beside else table.spec()
    partition = beside.partition() if beside and spec.isPartitioned() else None
    writer = factory.newEqualityDeleteWriter(iceberg.encryption.EncryptedFiles.plainAsEncryptedOutput(file), spec, partition)
    for key in keys:
        record = iceberg.data.GenericRecord.create(schema)
        for column, value in zip(columns, key):
            record.setField(column, value)
        writer.write(record)
    writer.close()
    table.newRowDelta().addDeletes(writer.toDeleteFile()).commit()
