//! Groups rows by hashing, within a memory share.
//!
//! Every phase fills one table of [`Groups`]. They differ in what they do when it is full:
//! [`partial`] hands the states on to a later phase, and [`complete`] spills them.

pub(crate) mod by_split;
mod complete;
mod dictionary;
mod first_values;
mod groups;
mod input;
mod key_layout;
mod key_strings;
mod key_table;
mod memo;
mod partial;

use arrow::datatypes::SchemaRef;
use crossdock_batch::BatchStream;
use crossdock_plan::{Aggregate, AggregatePhase};
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use self::complete::Complete;
use self::groups::Groups;
use self::input::Input;
use self::partial::Partial;
use crate::cutoff::SharedCutoff;
use crate::pipeline::stream;

/// Results that do not come before `cutoff` may be left out.
pub(crate) fn open(
    rows: BatchStream,
    plan: &Aggregate,
    cutoff: SharedCutoff,
    schema: SchemaRef,
    resources: &Resources,
) -> Result<BatchStream> {
    let groups = Groups::new(plan, resources)?;
    let input = match plan.phase {
        AggregatePhase::Final => Input::states(rows, plan.keys.clone(), groups.state_widths(), resources),
        _ => Input::rows(rows, plan, resources)?,
    };
    if let AggregatePhase::Partial { .. } = plan.phase {
        let mut partial = Partial::new(input, groups, schema);
        return Ok(stream(move || partial.next()));
    }
    let mut complete = Complete::new(input, groups, cutoff, schema, resources);
    Ok(stream(move || complete.next()))
}
