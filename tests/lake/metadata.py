"""The property that a commit of ours keeps all that it does not mean to change, in the metadata and the manifests."""
from dataclasses import dataclass

from harness.clients import http
from pyiceberg.avro.file import AvroFile
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.types import StructType

# What a commit may change, and the arrays to which it may add.
CHANGING = {"last-updated-ms", "last-sequence-number", "current-snapshot-id", "next-row-id", "refs", "last-column-id",
            "current-schema-id", "schema"}
GROWING = {"snapshots", "schemas", "snapshot-log", "metadata-log"}
LIST_PATH, ADDED_BY, SEQUENCE = 500, 503, 515


@dataclass
class State:
    metadata: dict
    # By URL, as records by field id.
    manifests: dict
    entries: dict


def records_of(io, url):
    """By the file's own schema, so that nothing is filled in or left out."""
    def by_id(value, kind):
        if not isinstance(kind, StructType):
            return repr(value) if isinstance(value, float) else value
        return {field.field_id: by_id(value[place], field.field_type) for place, field in enumerate(kind.fields) if value[place] is not None}

    with AvroFile((PyArrowFileIO() if url.startswith("file:") else io).new_input(url)) as file:
        return [by_id(record, file.schema.as_struct()) for record in file]


def state_of(table, metadata=None, cluster=None):
    """`table` is PyIceberg's. Without `metadata`, that is asked of the catalog of `cluster`."""
    if metadata is None:
        url = "{}/iceberg/v1/namespaces/{}/tables/{}".format(cluster.http_url, *table.name())
        metadata = http(url, ("admin", cluster.password))[1]["metadata"]
    manifests = {listed[LIST_PATH]: listed for listed in records_of(table.io, table.current_snapshot().manifest_list)}
    entries = {}
    for url, listed in manifests.items():
        for entry in records_of(table.io, url):
            inherited = listed.get(SEQUENCE, 0)
            entries[entry[2][100]] = {"status": entry[0], "added by": entry.get(1, listed[ADDED_BY]), "file": {134: 0} | entry[2],
                                      "sequence": (entry.get(3, inherited), entry.get(4, inherited))}
    return State(metadata, manifests, entries)


def check_kept(before, after):
    for name, value in before.metadata.items():
        if name in GROWING:
            assert after.metadata[name][:len(value)] == value, name
        elif name == "properties":
            # A change of columns is dated by one more.
            added = [key for key in after.metadata[name] if key.startswith("crossdock.columns-from.") and key not in value]
            assert len(added) == (after.metadata["current-schema-id"] != before.metadata["current-schema-id"])
            assert {key: kept for key, kept in after.metadata[name].items() if key not in added} == value
        elif name not in CHANGING:
            assert after.metadata[name] == value, name
    main = {"snapshot-id": after.metadata["current-snapshot-id"]}
    assert after.metadata["refs"] == before.metadata["refs"] | {"main": before.metadata["refs"]["main"] | main}
    for url in before.manifests.keys() & after.manifests.keys():
        assert {id: repr(after.manifests[url].get(id)) for id in before.manifests[url]} == {id: repr(value) for id, value in before.manifests[url].items()}
    for url, entry in before.entries.items():
        if entry["status"] != 2:
            now = after.entries[url]
            assert (now["file"], now["sequence"]) == (entry["file"], entry["sequence"])
            assert now["status"] == 2 or now["added by"] == entry["added by"]
