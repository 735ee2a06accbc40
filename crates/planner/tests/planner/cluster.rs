//! Runs a stage graph in this process, one task after another, through the real exchange.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, Int64Type};
use crossdock_batch::{BatchStream, flattened, from_flat};
use crossdock_exchange::{Destination, Exchange};
use crossdock_operators::{KeyFilters, Leaves, execute};
use crossdock_plan::*;
use crossdock_planner::{ClusterShape, Describer, Outputs, Stage, StageGraph};
use crossdock_protocol::messages::Placement;
use crossdock_protocol::{Epoch, Manifest, QueryId, Replica, Result, WorkerId};
use crossdock_resources::Resources;
use crossdock_storage::Storage;

pub type Row = Vec<Option<i64>>;

const SPLIT_ROWS: usize = 16;

/// Tasks of a few dozen rows, so that every strategy is used on small tables.
pub fn tiny_shape(cores: u32, broadcast_bytes: u64) -> ClusterShape {
    ClusterShape { task_bytes: 1200, broadcast_bytes, ..ClusterShape::new(cores, 64 << 20) }
}

#[derive(Clone, Default)]
pub struct Tables(BTreeMap<SourceId, RecordBatch>);

pub struct Run {
    pub rows: Vec<Row>,
    pub stages: Vec<Arc<Stage>>,
}

impl Run {
    pub fn joins(&self) -> usize {
        self.stages
            .iter()
            .flat_map(|stage| stage.fragment.nodes())
            .filter(|node| matches!(node, Relation::Join(_)))
            .count()
    }

    pub fn noted(&self, words: &str) -> bool {
        self.stages.iter().flat_map(|stage| &stage.notes).any(|note| note.contains(words))
    }
}

impl Tables {
    pub fn scan(
        &mut self,
        rows: usize,
        width: usize,
        mut value: impl FnMut(usize, usize) -> Option<i64>,
    ) -> Relation {
        let arrays = (0..width).map(|column| {
            Arc::new((0..rows).map(|row| value(row, column)).collect::<Int64Array>()) as ArrayRef
        });
        let batch = batch_of(&schema_of(vec![DataType::Int64; width]), arrays.collect(), rows).unwrap();
        let source = SourceId(self.0.len() as u32);
        self.0.insert(source, batch);
        Relation::Scan(Scan {
            source,
            table: TableRef::current("public", format!("t{}", source.0)),
            files: Default::default(),
            columns: (0..width)
                .map(|column| TableColumn::new(column as i32, format!("c{column}"), DataType::Int64))
                .collect(),
            filter: None,
            output: (0..width).collect(),
        })
    }

    /// The specification: no planner, no exchange.
    pub fn in_one_task(&self, query: &Query) -> Vec<Row> {
        fn inline(relation: &mut Relation, shared: &[Relation]) {
            while let Relation::Shared { id, .. } = relation {
                *relation = shared[id.0].clone();
            }
            relation.inputs_mut().into_iter().for_each(|input| inline(input, shared));
        }
        let mut root = query.root.clone();
        inline(&mut root, &query.shared);
        let sources = self.files().into_iter().map(|(id, splits)| (id, Source::Files(splits))).collect();
        rows_of(self.execute(&root, sources, &Storage::in_memory()), &root)
    }

    pub fn graph(&self, query: &Query, shape: ClusterShape) -> StageGraph {
        StageGraph::new(QueryId { epoch: Epoch(1), number: 1 }, query.clone(), self.files(), shape)
    }

    /// Also checks that no stage reads a released one, and that every stage is released in the end.
    pub fn distributed(&self, query: &Query, shape: ClusterShape) -> Run {
        let (storage, mut graph) = (Storage::in_memory(), self.graph(query, shape));
        let (mut running, mut stages, mut released) = (Vec::new(), Vec::<Arc<Stage>>::new(), BTreeSet::new());
        let mut outputs = Outputs::new();
        loop {
            running.extend(graph.advance().unwrap());
            released.extend(graph.release());
            assert!(
                stages.len() < 200,
                "the planner is going round in circles:\n{}",
                describe(&stages[195..])
            );
            let stage = running.swap_remove(stages.len() % running.len());
            assert!(
                stage.inputs.iter().all(|input| !released.contains(input)),
                "an input was released too early"
            );
            let manifests = self.run_stage(&stage, &outputs, &storage);
            outputs.insert(stage.id, manifests.as_slice().into());
            graph.finish(stage.id, manifests.clone(), homes_of(&stage));
            stages.push(stage.clone());
            if stage.is_result {
                released.extend(graph.release());
                assert_eq!(released.len() + 1, stages.len(), "a stage was never released");
                let pieces = manifests.iter().flat_map(|manifest| manifest.pieces()).collect();
                let batches = crossdock_exchange::read(
                    pieces,
                    None,
                    &stage.fragment.types(),
                    Exchange::new(storage),
                    resources(),
                );
                return Run { rows: rows_of(batches, &stage.fragment), stages };
            }
        }
    }

    fn run_stage(&self, stage: &Stage, inputs: &Outputs, storage: &Storage) -> Vec<Arc<Manifest>> {
        let mut manifests: Vec<Arc<Manifest>> = Vec::new();
        for number in 0..stage.task_count() {
            if stage.enough_rows.is_some_and(|enough| {
                manifests.iter().map(|manifest| manifest.rows()).sum::<u64>() >= enough.max(1)
            }) {
                break;
            }
            let task = Task::decode(&stage.task(number, inputs).encode().unwrap()).unwrap();
            assert_eq!(task, stage.task(number, inputs), "a task changed on the wire");
            let (attempt, inline_bytes) = (stage.id.task(number).attempt(0), number % 2 * 4096);
            let mut writer = crossdock_exchange::Writer::new(
                attempt,
                &task.fragment.types(),
                &task.output,
                Destination { inline_bytes, placement: Placement::Store },
                Exchange::new(storage.clone()),
                resources(),
            )
            .unwrap();
            for batch in self.execute(&task.fragment, task.sources, storage) {
                writer.write(batch.unwrap()).unwrap();
            }
            manifests.push(Arc::new(as_if_pushed(writer.finish().unwrap(), stage, number)));
        }
        manifests
    }

    fn execute(
        &self,
        fragment: &Relation,
        sources: BTreeMap<SourceId, Source>,
        storage: &Storage,
    ) -> Batches {
        let leaves = TaskLeaves { tables: self.clone(), sources, storage: storage.clone() };
        flattened(execute(fragment, Arc::new(leaves), &resources()).unwrap())
    }

    /// A split's byte range stands for its rows.
    fn files(&self) -> HashMap<SourceId, Vec<FileSplit>> {
        let splits = |rows: usize| {
            let ranges = (0..rows)
                .step_by(SPLIT_ROWS)
                .map(|first| first as u64..(first + SPLIT_ROWS).min(rows) as u64);
            ranges
                .map(|range| FileSplit {
                    rows: range.end - range.start,
                    range,
                    ..FileSplit::whole(crossdock_protocol::FileId::unique("file", rows as u64), 0)
                })
                .collect()
        };
        self.0.iter().map(|(&source, batch)| (source, splits(batch.num_rows()))).collect()
    }
}

struct TaskLeaves {
    tables: Tables,
    sources: BTreeMap<SourceId, Source>,
    storage: Storage,
}

impl Leaves for TaskLeaves {
    fn scan(&self, scan: &Scan, _: KeyFilters) -> Result<BatchStream> {
        let Source::Files(splits) = self.sources[&scan.source].clone() else { panic!("a scan needs files") };
        let table = self.tables.0[&scan.source].clone();
        Ok(Box::new(
            splits
                .into_iter()
                .map(move |split| Ok(table.slice(split.range.start as usize, split.rows as usize).into())),
        ))
    }

    fn exchange(&self, source: SourceId, types: &[DataType]) -> Result<BatchStream> {
        let Source::Pieces { pieces, range } = self.sources[&source].clone() else {
            panic!("an exchange needs pieces")
        };
        Ok(from_flat(crossdock_exchange::read(
            pieces,
            range,
            types,
            Exchange::new(self.storage.clone()),
            resources(),
        )))
    }

    fn write(&self, _: Batches, _: &WriteTarget) -> Result<Batches> {
        panic!("these plans write no tables")
    }
}

/// Three workers take turns at tasks, and each is home to a third of the partitions.
const WORKERS: u32 = 3;

fn homes_of(stage: &Stage) -> Arc<[WorkerId]> {
    let Partitioning::Hash { count, .. } = stage.output else { return Arc::new([]) };
    (0..count).map(|partition| WorkerId((partition * WORKERS / count).into())).collect()
}

/// Names holders, so that the planner divides the work by them. The rows are read from the store all the same.
fn as_if_pushed(mut manifest: Manifest, stage: &Stage, task: u32) -> Manifest {
    let homes = homes_of(stage);
    for segment in manifest.segments.iter_mut().filter(|segment| segment.inline.is_none()) {
        segment.producer = Some(WorkerId((task % WORKERS).into()));
        segment.replicas = homes.iter().zip(1..).map(|(&worker, end)| Replica { end, worker }).collect();
    }
    manifest
}

fn resources() -> Resources {
    Resources::standalone(64 << 20)
}

fn rows_of(batches: Batches, relation: &Relation) -> Vec<Row> {
    let batch = concat_batches(&relation.schema(), &batches.collect::<Result<Vec<_>>>().unwrap()).unwrap();
    let columns: Vec<_> =
        batch.columns().iter().map(|column| cast(column, &DataType::Int64).unwrap()).collect();
    let columns: Vec<Vec<_>> =
        columns.iter().map(|column| column.as_primitive::<Int64Type>().iter().collect()).collect();
    (0..batch.num_rows()).map(|row| columns.iter().map(|column| column[row]).collect()).collect()
}

/// For the message of a test that fails.
pub fn describe(stages: &[Arc<Stage>]) -> String {
    let mut describer = Describer::default();
    let mut lines = Vec::new();
    for stage in stages {
        let description = describer.describe(stage);
        lines.push(format!("{} {:?}", description.heading, stage.notes));
        lines.extend(description.operators.iter().map(|operator| operator.node.to_string()));
    }
    lines.join("\n")
}
