"""Spark with Delta Lake, and perhaps a Hive Metastore, in a process of their own.

A metastore listens on every address, so that process has a network namespace. A socket from outside is relayed into it.
"""
import json
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import pyarrow as pa

NAMESPACE = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
METASTORE = ("127.0.0.1", 9083)


class Spark:
    def __init__(self, folder, with_metastore=False):
        from harness import ROOT, require
        require(shutil.which("java") and shutil.which("mvn"), "Java and Maven, to run Spark")
        require(shutil.which("ip") and subprocess.run([*NAMESPACE, "true"]).returncode == 0, "a network namespace")
        jars = subprocess.run([ROOT / "scripts/install-spark"], stdout=subprocess.PIPE, text=True, check=True).stdout.strip()
        self.folder, self.warehouse, self._lock = folder, folder / "warehouse", threading.Lock()
        folder.mkdir(exist_ok=True)
        with socket.create_server(("127.0.0.1", 0), backlog=128) as listener, open(folder / "log", "w") as log:
            self.metastore_url = "thrift://%s:%d" % listener.getsockname()
            command = [*NAMESPACE, sys.executable, "-P", __file__, jars, *([str(listener.fileno())] if with_metastore else [])]
            self._process = subprocess.Popen(command, cwd=folder, pass_fds=[listener.fileno()], text=True,
                                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)

    def sql(self, *statements):
        """Returns the rows of the last."""
        with self._lock:
            for statement in statements:
                print(json.dumps(statement), file=self._process.stdin, flush=True)
                answer = self._process.stdout.readline()
                assert answer == "null\n", f"{statement}: {answer or f'Spark has ended: see {self.folder}/log'}"
            return pa.ipc.open_stream((self.folder / "rows").read_bytes()).read_all().to_pylist()

    def stop(self):
        self._process.kill()
        self._process.wait()


def serve(jars, listener=None):
    import pyspark
    answers = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.environ |= {"SPARK_LOCAL_IP": "127.0.0.1", "SPARK_LOCAL_HOSTNAME": "localhost"}
    Path("hosts").write_text(f"127.0.0.1 localhost {socket.gethostname()}\n")
    java = [f"-Djdk.net.hosts.file={Path('hosts').absolute()}", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
    warehouse = Path("warehouse").absolute()
    settings = {
        "spark.driver.extraClassPath": f"{jars}/*:{jars}/hive/*",
        "spark.driver.extraJavaOptions": " ".join(java),
        "spark.driver.memory": "2g",
        "spark.local.dir": os.getcwd(),
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.sql.extensions": "io.delta.sql.DeltaSparkSessionExtension",
        "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
        "spark.sql.catalog.folders": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.folders.type": "hadoop",
        "spark.sql.catalog.folders.warehouse": str(warehouse),
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.shuffle.partitions": "1",
        "spark.sql.warehouse.dir": str(warehouse),
        "spark.databricks.delta.snapshotPartitions": "1",
        "spark.databricks.delta.retentionDurationCheck.enabled": "false",
    }
    if listener:
        of_metastore = ["-Dhive.metastore.schema.verification=false", "-Ddatanucleus.schema.autoCreateAll=true",
                        f"-Dhive.metastore.warehouse.dir={warehouse}"]
        subprocess.Popen(["java", *java, *of_metastore, "-cp", f"{Path(pyspark.__file__).parent}/jars/*:{jars}/hive/disruptor-3.4.4.jar",
                          "org.apache.hadoop.hive.metastore.HiveMetaStore"], stdin=subprocess.DEVNULL)
        threading.Thread(target=relay, args=(socket.socket(fileno=int(listener)),), daemon=True).start()
        settings |= {
            "spark.sql.catalogImplementation": "hive",
            "spark.hadoop.hive.metastore.uris": "thrift://%s:%d" % METASTORE,
            "spark.hadoop.hive.exec.dynamic.partition.mode": "nonstrict",
            "spark.hadoop.hive.exec.scratchdir": f"{os.getcwd()}/scratch",
            "spark.hadoop.iceberg.engine.hive.lock-enabled": "false",
            "spark.sql.catalog.iceberg": "org.apache.iceberg.spark.SparkCatalog",
            "spark.sql.catalog.iceberg.type": "hive",
        }
    spark = pyspark.sql.SparkSession.builder.master("local[2]").config(map=settings).getOrCreate()
    while listener and socket.socket().connect_ex(METASTORE):
        time.sleep(0.2)
    for line in sys.stdin:
        try:
            result = spark.sql(statement := json.loads(line))
            rows = result.toArrow() if statement.startswith("SELECT") else pa.table({})
            with pa.ipc.new_stream("rows", rows.schema) as file:
                file.write(rows)
            print("null", file=answers, flush=True)
        except Exception as error:
            print(json.dumps(str(error)[:2000]), file=answers, flush=True)


def relay(listener):
    def copy(source, target):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    while True:
        outer, inner = listener.accept()[0], socket.create_connection(METASTORE)
        for ends in (outer, inner), (inner, outer):
            threading.Thread(target=copy, args=ends, daemon=True).start()


if __name__ == "__main__":
    serve(*sys.argv[1:])
