//! Stages in words, for `EXPLAIN`, the system tables and the console.

use std::collections::HashMap;

use crossdock_plan::{Names, NodeDescription, Partitioning, SourceId};

use crate::Stage;

pub struct StageDescription {
    pub heading: String,
    /// In the order of a task's profile: the writer of the output, then the fragment's nodes.
    pub operators: Vec<OperatorDescription>,
}

pub struct OperatorDescription {
    pub node: NodeDescription,
    /// Over all tasks, as the planner guessed when the stage began.
    pub estimated_rows: u64,
}

/// Describes the stages of one query, in the order in which they start. It remembers what each
/// stage's columns are called, so that the stages that read them use the same names.
#[derive(Default)]
pub struct Describer {
    columns_by_stage: HashMap<u32, Names>,
}

impl Describer {
    pub fn describe(&mut self, stage: &Stage) -> StageDescription {
        let names_of = |SourceId(stage)| self.columns_by_stage.get(&stage).cloned().unwrap_or_default();
        let (nodes, names) = stage.fragment_to_show().describe(&names_of);
        let (destination, output) = match &stage.output {
            _ if stage.is_result => ("to the client".to_owned(), String::new()),
            Partitioning::Whole => ("unpartitioned".to_owned(), String::new()),
            Partitioning::Hash { columns, count } => {
                (format!("hashed into {count} partitions"), format!(" by {}", names.columns(columns)))
            }
            Partitioning::Bucket { column, count } => {
                (format!("moved into {count} buckets"), format!(" by {}", names.columns(&[*column])))
            }
            Partitioning::Sampled { .. } => ("sampled for a sort".to_owned(), String::new()),
            Partitioning::Range { bounds, .. } => {
                (format!("divided into {} ranges", bounds.len() + 1), String::new())
            }
        };
        self.columns_by_stage.insert(stage.id.number, names);

        let output = NodeDescription { depth: 0, text: format!("Output{output}") };
        let mut operators =
            vec![OperatorDescription { node: output, estimated_rows: stage.size.rows as u64 }];
        for (node, &estimated_rows) in nodes.into_iter().zip(&stage.estimated_rows) {
            let node = NodeDescription { depth: node.depth + 1, ..node };
            operators.push(OperatorDescription { node, estimated_rows });
        }
        let tasks = stage.task_count();
        let plural = if tasks == 1 { "" } else { "s" };
        let heading = format!("Stage {}: {tasks} task{plural}, {destination}", stage.id.number);
        StageDescription { heading, operators }
    }
}
