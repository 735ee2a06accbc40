"""Attached tables whose earlier columns and partition fields have left traces."""
import pytest
from pyiceberg.transforms import VoidTransform


@pytest.mark.parametrize("has_live_field", [False, True])
def test_a_table_with_a_void_partition_field_can_be_changed(lake, has_live_field):
    with lake.make([1, 2]).update_spec() as spec:
        spec.add_field("n", VoidTransform(), "dropped")
        if has_live_field:
            spec.add_identity("n")
    for change, numbers in [
        ("UPDATE {} SET n = 3 WHERE n = 2", [1, 3]), ("INSERT INTO {} VALUES (4), (5)", [1, 3, 4, 5]), ("DELETE FROM {} WHERE n = 4", [1, 3, 5]),
        ("OPTIMIZE {}", [1, 3, 5]), ("INSERT OVERWRITE {} VALUES (5)", [1, 3, 5] if has_live_field else [5]),
    ]:
        lake.cluster.query(change.format("lake.sales.t"))
        assert lake.their_numbers() == lake.our_numbers("lake.sales.t WHERE n > 0") == numbers


def test_rows_can_be_added_to_a_table_of_format_1_that_has_lost_a_partition_field(lake):
    table = lake.make([1], properties={"format-version": "1"})
    table.update_spec().add_identity("n").commit()
    table.update_spec().remove_field("n").commit()
    lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")
    assert lake.their_numbers() == lake.our_numbers() == [1, 2]
