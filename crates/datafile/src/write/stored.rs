//! Brings values into the form in which a table's files hold them, wherever those files are made.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanBufferBuilder, FixedSizeBinaryArray, RecordBatch, StringViewArray,
    make_array,
};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef};
use crossdock_expression::{cast, unwrapped, within, within_part};
use crossdock_plan::{Extension, TableColumn, batch_of, has_part, marked_as_uuid};
use crossdock_protocol::{Error, ErrorKind, Result};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

/// Takes the text or the bytes out of the values of extension types, and rounds times or drops padding as their column asks.
/// `values` have the column's [input type](TableColumn::input_type).
pub fn as_stored(values: &ArrayRef, column: &TableColumn) -> Result<ArrayRef> {
    let in_column = |error: Error| error.context(format_args!("column \"{}\"", column.name));
    let values = match column.sql_type.modifier {
        Some(modifier) => &within(values, modifier).map_err(in_column)?,
        None => values,
    };
    let values = &(column.inner_limits().into_iter())
        .try_fold(values.clone(), |values, (path, limit)| within_part(&values, &path, limit))
        .map_err(in_column)?;
    let stored = match column.extension() {
        Some(Extension::Char(_)) => unwrapped(values)?,
        Some(_) => cast(values, &column.data_type)?,
        None if column.has_extension_inside() => cast(values, &column.data_type)?,
        None if column.drops_padding() => without_padding(values),
        None => values.clone(),
    };
    check_required_parts(&stored, column, &BooleanBuffer::new_set(stored.len())).map_err(in_column)?;
    Ok(stored)
}

/// Spells the stored `texts` of a column of type `extension` as Crossdock's writers do.
pub fn normalized_text(texts: &ArrayRef, extension: Extension) -> Result<ArrayRef> {
    match extension {
        Extension::Char(Some(_)) => Ok(without_padding(texts)),
        _ => cast(&cast(texts, &extension.data_type())?, texts.data_type()),
    }
}

/// Parses each `jsonb` and `timetz` that a struct in `values` wraps. Our writers store those as the engine holds them.
pub(crate) fn with_normalized_parts(values: &ArrayRef) -> Result<ArrayRef> {
    let data = values.to_data();
    let parts = match Extension::of(values.data_type()) {
        Some(extension @ (Extension::Jsonb | Extension::TimeTz)) => {
            vec![unwrapped(&cast(&unwrapped(values)?, &extension.data_type())?)?.to_data()]
        }
        None if values.data_type().is_nested() => {
            let parts = data.child_data().iter().cloned().map(make_array);
            parts.map(|part| Ok(with_normalized_parts(&part)?.to_data())).collect::<Result<_>>()?
        }
        _ => return Ok(values.clone()),
    };
    Ok(make_array(data.into_builder().child_data(parts).build()?))
}

/// Whether a [verbatim](TableColumn::verbatim) column has a value that scans must normalize, or refuse.
pub(super) fn has_foreign_text(values: &ArrayRef, column: &TableColumn) -> bool {
    let ours = match column.verbatim_of {
        _ if !column.is_verbatim() => return false,
        Some(extension) if !values.data_type().is_nested() => normalized_text(values, extension),
        _ => with_normalized_parts(values),
    };
    !ours.is_ok_and(|ours| *ours == **values)
}

/// The key in a footer's metadata which says that the column at `field` [has such values](has_foreign_text).
pub(crate) fn foreign_text_key(field: usize) -> String {
    format!("crossdock.foreign-text.{field}")
}

pub(crate) fn without_padding(texts: &ArrayRef) -> ArrayRef {
    let trimmed = texts.as_string_view().iter().map(|text| Some(text?.trim_end_matches(' ')));
    Arc::new(trimmed.collect::<StringViewArray>())
}

/// Only the values that are `present` count: the others lie under a null, or in no list.
fn check_required_parts(values: &ArrayRef, column: &TableColumn, present: &BooleanBuffer) -> Result<()> {
    fn has_required_part(column: &TableColumn) -> bool {
        column.children.iter().any(|child| child.is_required || has_required_part(child))
    }
    if !has_required_part(column) {
        return Ok(());
    }
    let present = values.nulls().map_or_else(|| present.clone(), |nulls| present & nulls.inner());
    let elements = |offsets: &[i32], count: usize| {
        let mut elements = BooleanBufferBuilder::new(count);
        for row in present.set_indices() {
            elements.resize(offsets[row] as usize);
            elements.append_n((offsets[row + 1] - offsets[row]) as usize, true);
        }
        elements.resize(count);
        elements.finish()
    };
    let (parts, present) = match values.data_type() {
        DataType::Struct(_) => (values.as_struct().columns(), present.clone()),
        DataType::List(_) => {
            let lists = values.as_list::<i32>();
            (std::slice::from_ref(lists.values()), elements(lists.offsets(), lists.values().len()))
        }
        DataType::Map(..) => {
            let maps = values.as_map();
            (maps.entries().columns(), elements(maps.offsets(), maps.entries().len()))
        }
        _ => return Ok(()),
    };
    for (part, child) in parts.iter().zip(&column.children) {
        let has_null = || part.nulls().is_some_and(|nulls| (&present & &!nulls.inner()).count_set_bits() > 0);
        if child.is_required && has_null() {
            let message = format!("null value in \"{}\" violates its NOT NULL constraint", child.name);
            return Err(ErrorKind::NotNull.with(message));
        }
        check_required_parts(part, child, &present)?;
    }
    Ok(())
}

/// Columns whose field ids are negative get none in the file.
pub fn file_schema(columns: &[TableColumn]) -> SchemaRef {
    let fields =
        columns.iter().map(|column| with_ids(&Field::new(&column.name, DataType::Null, true), column));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// `field` with the column's type, and with Iceberg's field ids at every depth.
fn with_ids(field: &Field, column: &TableColumn) -> Field {
    let members = |fields: &Fields| -> Fields {
        fields.iter().zip(&column.children).map(|(field, child)| with_ids(field, child)).collect()
    };
    let data_type = match (&column.data_type, column.children.first()) {
        (DataType::Struct(fields), Some(_)) => DataType::Struct(members(fields)),
        (DataType::List(element), Some(child)) => {
            DataType::List(with_ids(element, child).with_name("element").into())
        }
        (DataType::Map(entries, sorted), Some(_)) if let DataType::Struct(pair) = entries.data_type() => {
            DataType::Map(Field::new_struct("key_value", members(pair), false).into(), *sorted)
        }
        (other, _) => column.fixed_bytes.map_or_else(|| other.clone(), DataType::FixedSizeBinary),
    };
    let id =
        (column.field_id >= 0).then(|| (PARQUET_FIELD_ID_META_KEY.to_owned(), column.field_id.to_string()));
    let field =
        field.clone().with_data_type(data_type).with_metadata(id.into_iter().collect::<HashMap<_, _>>());
    if column.extension() == Some(Extension::Uuid) && column.fixed_bytes.is_some() {
        marked_as_uuid(field)
    } else {
        field
    }
}

/// Stored values as a batch of a [`file_schema`], which unlike the engine has a type for bytes of a fixed length.
pub fn file_batch(schema: &SchemaRef, columns: &[ArrayRef], rows: usize) -> Result<RecordBatch> {
    let columns = columns.iter().zip(schema.fields()).map(|(values, field)| {
        with_fixed_bytes(values, field.data_type())
            .map_err(|error| error.context(format_args!("column \"{}\"", field.name())))
    });
    batch_of(schema, columns.collect::<Result<_>>()?, rows)
}

fn with_fixed_bytes(values: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    let fields = match target {
        &DataType::FixedSizeBinary(length) => {
            let bytes = values.as_binary_view().iter();
            let fixed = FixedSizeBinaryArray::try_from_sparse_iter_with_size(bytes, length);
            let misfit = |_| ErrorKind::InvalidArgument.with(format!("each value must have {length} bytes"));
            return Ok(Arc::new(fixed.map_err(misfit)?));
        }
        _ if !has_part(target, &|part| matches!(part, DataType::FixedSizeBinary(_))) => {
            return Ok(values.clone());
        }
        DataType::Struct(members) => &members[..],
        DataType::List(inner) | DataType::Map(inner, _) => std::slice::from_ref(inner),
        _ => &[],
    };
    let data = values.to_data();
    let children = data.child_data().iter().zip(fields).map(|(child, field)| {
        let child = with_fixed_bytes(&make_array(child.clone()), field.data_type())?;
        Ok((Field::clone(field).with_data_type(child.data_type().clone()), child.to_data()))
    });
    let (mut fields, children): (Vec<_>, Vec<_>) = children.collect::<Result<_>>()?;
    let data_type = match target {
        DataType::List(_) => DataType::List(fields.remove(0).into()),
        DataType::Map(_, sorted) => DataType::Map(fields.remove(0).into(), *sorted),
        _ => DataType::Struct(fields.into()),
    };
    Ok(make_array(data.into_builder().data_type(data_type).child_data(children).build()?))
}
