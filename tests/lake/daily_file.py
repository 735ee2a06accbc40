"""Another tool that gives each day's file the same name, in a cluster on S3."""
import pyarrow.parquet
from harness import wait_until
from harness.s3 import CREDENTIALS

from .files import catalog_of


class DailyFile:
    def __init__(self, cluster, tap, server, name="today.parquet"):
        self.name = name
        self.cluster, self.tap, self.server, self.catalog = cluster, tap, server, catalog_of(cluster)
        self.catalog.properties |= {
            "s3.endpoint": server.url, "s3.region": "us-east-1",
            "s3.access-key-id": CREDENTIALS["AWS_ACCESS_KEY_ID"], "s3.secret-access-key": CREDENTIALS["AWS_SECRET_ACCESS_KEY"]}
        cluster.query("CREATE TABLE t (n bigint)")

    def add(self, number):
        table = self.catalog.load_table("public.t")
        with table.io.new_output(url := f"{table.location()}/data/{self.name}").create() as output:
            pyarrow.parquet.write_table(pyarrow.table({"n": [number]}), output)
        table.add_files([url])
        self.file = table.io.new_input(url)
        return self

    def expire(self, answer=lambda request: None):
        """Returns the request with which the sweeper first tried to delete the file. `answer` may refuse such requests."""
        deletes = []

        def rule(request):
            if request.method in ("DELETE", "POST") and self.name.encode() in request.path.encode() + request.body:
                deletes.append(request)
                return answer(request)

        self.tap.rule = rule
        self.cluster.query("TRUNCATE t")
        self.cluster.query("CALL expire_versions(t, 1)")
        root = lambda: self.server.client.get_object(Bucket=self.tap.bucket, Key="crossdock/catalog/root.json")["Body"].read()
        wait_until(lambda: deletes and b'"successor"' not in root(), "the sweeper")
        assert not self.file.exists()
        return deletes[0]
