//! Takes the splits whose rows are known out of a scan that only feeds `count`, `min` and `max`.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use crossdock_catalog::{KnownTotals, Total};
use crossdock_plan::{
    AggregateCall, AggregatePhase, BinaryOperator, Expression, ExpressionKind, FileSplit, Query, Relation,
    Scan, SourceId,
};

use crate::Pinned;

/// Returns the scans whose `files` are no longer all their rows.
pub(super) async fn count_known_rows(
    query: &mut Query,
    files: &mut HashMap<SourceId, Vec<FileSplit>>,
    tables: &Pinned,
) -> Vec<SourceId> {
    let mut counted = Vec::new();
    for (scan, totals) in query.nodes().filter_map(totals_of).collect::<Vec<_>>() {
        if let Some(table) = tables.get(&scan.table)
            && let Some(KnownTotals { counts, splits }) =
                table.known_totals(scan, &totals, &files[&scan.source]).await
        {
            files.insert(scan.source, splits);
            counted.push((scan.source, counts));
        }
    }
    for (source, counts) in &counted {
        query.shared.iter_mut().chain([&mut query.root]).for_each(|relation| add(relation, *source, counts));
    }
    counted.into_iter().map(|(source, _)| source).collect()
}

/// `None` unless `node` is an aggregate without keys, of which each call is a total of the scan just below it.
fn totals_of(node: &Relation) -> Option<(&Scan, Vec<Total>)> {
    let Relation::Aggregate(aggregate) = node else { return None };
    let mut below = &aggregate.input;
    let mut projections = Vec::new();
    while let Relation::Project { input, columns } = below {
        projections.push(columns);
        below = input;
    }
    let Relation::Scan(scan) = below else { return None };
    let scanned = |value: &Expression| {
        let place =
            projections.iter().try_fold(value.as_column()?, |place, columns| columns[place].as_column());
        Some(scan.output[place?])
    };
    let total_of = |call: &AggregateCall| match (call.function.as_str(), &call.arguments[..]) {
        _ if call.distinct || call.filter.is_some() => None,
        ("count", []) => Some(Total::Rows),
        ("count", [value]) => scanned(value).map(Total::Count),
        ("min", [value]) => scanned(value).map(Total::Min),
        ("max", [value]) => scanned(value).map(Total::Max),
        _ => None,
    };
    let is_plain = aggregate.keys.is_empty() && aggregate.phase == AggregatePhase::Complete;
    scan.files.measuring.as_ref().filter(|measuring| is_plain && !measuring.is_requested)?;
    Some((scan, aggregate.calls.iter().map(total_of).collect::<Option<_>>()?))
}

/// Adds `counts` to the results of the aggregate over the scan of `source`.
fn add(relation: &mut Relation, source: SourceId, counts: &[u64]) {
    if totals_of(relation).is_none_or(|(scan, _)| scan.source != source) {
        return relation.inputs_mut().into_iter().for_each(|input| add(input, source, counts));
    }
    let results = relation.types().into_iter().enumerate().map(|(place, of)| Expression::column(place, of));
    let columns = results.zip(counts).map(|(result, &count)| match count {
        0 => result,
        _ => Expression {
            kind: ExpressionKind::Binary(BinaryOperator::Add),
            operands: vec![result, Expression::literal((count as i64).into())],
            data_type: DataType::Int64,
        },
    });
    *relation = Relation::Project { columns: columns.collect(), input: Box::new(relation.clone()) };
}
