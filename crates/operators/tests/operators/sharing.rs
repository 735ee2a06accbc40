//! Tasks that have the same build side build one hash table together.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Barrier};

use arrow::datatypes::DataType::{self, Int64};
use crossdock_batch::{BatchStream, flattened};
use crossdock_operators::{KeyFilters, Leaves, execute};
use crossdock_plan::{Batches, JoinKind, Relation, Scan, Side, SourceId, WriteTarget};
use crossdock_protocol::Result;
use crossdock_resources::Resources;
use rand::{SeedableRng, rngs::StdRng};

use crate::inputs::{Inputs, PLENTY, assert_same, scan, sorted};
use crate::join::{join_of, relation};
use crate::table::{Cell, Table, rows_of};

/// Gives every task the second input as an exchange.
struct Broadcast {
    inputs: Arc<Inputs>,
    rows_read: Arc<AtomicUsize>,
}

impl Leaves for Broadcast {
    fn scan(&self, scan: &Scan, key_filters: KeyFilters) -> Result<BatchStream> {
        self.inputs.scan(scan, key_filters)
    }

    fn exchange(&self, _: SourceId, types: &[DataType]) -> Result<BatchStream> {
        let Relation::Scan(second) = scan(1, types) else { unreachable!() };
        let rows_read = self.rows_read.clone();
        let batches = self.inputs.scan(&second, Vec::new())?;
        Ok(Box::new(
            batches.inspect(move |batch| _ = rows_read.fetch_add(batch.as_ref().unwrap().rows(), Relaxed)),
        ))
    }

    fn fingerprint(&self, _: SourceId) -> Option<u128> {
        Some(1)
    }

    fn write(&self, rows: Batches, target: &WriteTarget) -> Result<Batches> {
        self.inputs.write(rows, target)
    }
}

#[test]
fn four_tasks_read_a_broadcast_once_and_each_gets_the_whole_answer() {
    const ROWS: usize = 300_000;
    let table = |step| Table {
        types: vec![Int64; 3],
        rows: (0..ROWS)
            .step_by(step)
            .map(|row| [row * 1_000_003, row, 2 * row].map(Cell::of).to_vec())
            .collect(),
    };
    let [left, right] = [100, 1].map(table);
    let mut join = join_of(&left, &right, JoinKind::Inner, Side::Right, &[false], false);
    join.right = Relation::Exchange { source: SourceId(1), types: right.types.clone() };
    let plan = relation(join);
    let random = &mut StdRng::seed_from_u64(1);
    let inputs = Inputs::new(vec![left.batches(4000, random), right.batches(4000, random)]);
    let leaves = Arc::new(Broadcast { inputs, rows_read: Arc::default() });
    let expected: Vec<_> = left.rows.iter().map(|row| [row.clone(), row.clone()].concat()).collect();
    let all_have_the_table = Barrier::new(4);
    let task = || {
        let mut batches = flattened(execute(&plan, leaves.clone(), &Resources::standalone(PLENTY)).unwrap());
        let first = batches.next();
        all_have_the_table.wait();
        let batches: Vec<_> = first.into_iter().chain(batches).map(Result::unwrap).collect();
        assert_same(&sorted(batches.iter().flat_map(rows_of).collect()), &expected, "a shared table");
    };
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(task))));
    assert_eq!(leaves.rows_read.load(Relaxed), ROWS);
}
