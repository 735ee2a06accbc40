//! Late materialisation for a top-N of wide rows, such as `SELECT * ... ORDER BY weight DESC LIMIT 10`.
//!
//! A scout finds the first N values of the order's first key, reading only that column and those of the
//! filter. The scan is then limited to rows with those values, so it skips most row groups by their
//! statistics, and decodes the other columns only where such a row lies.

use std::collections::BTreeSet;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use crossdock_expression::pack_long_list;
use crossdock_plan::{
    BinaryOperator, Expression, ExpressionKind, Query, Relation, Scan, SortKey, UnaryOperator,
};
use crossdock_protocol::Result;
use datafusion_common::ScalarValue;

use super::lookups::finds_few_rows;
use super::{Files, Scouts, table_of};

/// With more, the wanted rows lie in nearly every page.
const MAX_ROWS: u64 = 1000;

/// Reading a column of text or of nested values costs about this many columns of numbers.
const WIDE_COLUMN_COST: u64 = 4;

/// The scout is wasted if very many rows tie, so the columns that it may save must cost this much more.
const LATE_COST_FOR_EACH_EARLY: u64 = 3;

/// In values of numbers. A smaller scan is over before a scout would be back.
const MIN_LATE_COST: u64 = 10_000_000;

/// They run one after another.
const MAX_SORTS: usize = 4;

struct TopN {
    scan: Scan,
    /// Over the scan's `columns`.
    key: SortKey,
    rows: u64,
}

impl Scouts<'_> {
    pub(super) async fn materialize_late(&mut self, query: &mut Query) -> Result<()> {
        let sorts: Vec<_> =
            query.nodes().filter_map(TopN::of).filter(|top| self.pays(top)).take(MAX_SORTS).collect();
        for top in sorts {
            let Some(first) = self.ask(top.scout(), Files::new()).await? else { continue };
            let key = Expression::column(top.key.column, first.column(0).data_type().clone());
            let filter = Expression::all_of(
                [is_among(key, first.column(0))?].into_iter().chain(top.scan.filter.clone()),
            );
            let scan = Scan { filter, ..top.scan };
            let splits = table_of(&scan, self.tables)?.splits(&scan, Vec::new()).await?;
            if splits.len() < self.files[&scan.source].len() {
                self.files.insert(scan.source, splits);
            }
            query
                .shared
                .iter_mut()
                .chain([&mut query.root])
                .for_each(|relation| replace_scan(relation, &scan));
        }
        Ok(())
    }

    fn pays(&self, top: &TopN) -> bool {
        let cost = |&column: &usize| {
            if top.scan.columns[column].data_type.is_primitive() { 1 } else { WIDE_COLUMN_COST }
        };
        let early = top.early_columns();
        let late_cost: u64 = top.scan.output.iter().filter(|column| !early.contains(column)).map(cost).sum();
        let rows: u64 = self.files[&top.scan.source].iter().map(|split| split.rows).sum();
        late_cost >= LATE_COST_FOR_EACH_EARLY * early.iter().map(cost).sum::<u64>()
            && late_cost.saturating_mul(rows) >= MIN_LATE_COST
            && !finds_few_rows(&top.scan, self.tables)
    }
}

impl TopN {
    /// `None` unless `node` is a short top-N whose first key is a column of a scan just below it.
    fn of(node: &Relation) -> Option<Self> {
        let Relation::Sort { input, keys, limit: Some(rows @ 1..=MAX_ROWS) } = node else { return None };
        let mut key = *keys.first()?;
        let mut below = &**input;
        while let Relation::Project { input, columns } = below {
            key.column = columns[key.column].as_column()?;
            below = input;
        }
        let Relation::Scan(scan) = below else { return None };
        key.column = scan.output[key.column];
        let key_type = &scan.columns[key.column].data_type;
        let is_comparable = key_type.is_primitive() || *key_type == DataType::Utf8View;
        let is_repeatable = !scan.filter.iter().any(Expression::is_volatile);
        (is_comparable && is_repeatable).then(|| Self { scan: scan.clone(), key, rows: *rows })
    }

    /// The columns that the scout reads.
    fn early_columns(&self) -> BTreeSet<usize> {
        self.scan.filter.iter().flat_map(Expression::columns).chain([self.key.column]).collect()
    }

    fn scout(&self) -> Relation {
        let early = self.early_columns();
        let moved = |column: usize| early.range(..column).count();
        let scan = Scan {
            columns: early.iter().map(|&column| self.scan.columns[column].clone()).collect(),
            filter: self.scan.filter.as_ref().map(|filter| filter.with_columns_moved(&moved)),
            output: vec![moved(self.key.column)],
            ..self.scan.clone()
        };
        let keys = vec![SortKey { column: 0, ..self.key }];
        Relation::Sort { input: Box::new(Relation::Scan(scan)), keys, limit: Some(self.rows) }
    }
}

/// Whether `key` is one of `values`, which are sorted and may include nulls.
fn is_among(key: Expression, values: &ArrayRef) -> Result<Expression> {
    let rows = (0..values.len()).filter(|&row| values.is_valid(row));
    let mut literals =
        rows.map(|row| ScalarValue::try_from_array(values, row)).collect::<Result<Vec<_>, _>>()?;
    literals.dedup();
    let test = |kind, operands| Expression { kind, operands, data_type: DataType::Boolean };
    let mut tests = Vec::new();
    if !literals.is_empty() {
        let operands = [key.clone()].into_iter().chain(literals.into_iter().map(Expression::literal));
        let mut in_list = test(ExpressionKind::InList, operands.collect());
        pack_long_list(&mut in_list);
        tests.push(in_list);
    }
    if values.null_count() > 0 {
        tests.push(test(ExpressionKind::Unary(UnaryOperator::IsNull), vec![key]));
    }
    let any = tests.into_iter().reduce(|left, right| Expression::predicate(left, BinaryOperator::Or, right));
    Ok(any.unwrap_or(Expression::literal(false.into())))
}

fn replace_scan(relation: &mut Relation, scan: &Scan) {
    match relation {
        Relation::Scan(old) if old.source == scan.source => old.clone_from(scan),
        _ => relation.inputs_mut().into_iter().for_each(|input| replace_scan(input, scan)),
    }
}
