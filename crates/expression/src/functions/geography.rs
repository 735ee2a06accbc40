//! Distances on the Earth, geohashes and H3 cells. A point is a latitude and then a longitude, in degrees.

use std::fmt::{Display, Write};
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int64Array};
use arrow::datatypes::{DataType, Float64Type, Int32Type, Int64Type};
use crossdock_protocol::{Error, ErrorKind, Result};
use geohash::Coord;
use h3o::{CellIndex, LatLng, Resolution};

use super::arguments::Arguments;
use super::signature::Parameter::{Float, Integer, Text};
use super::signature::{Function, Returns, builtin, overload};
use crate::stop;

const DOUBLE: Returns = Returns::Always(DataType::Float64);
const BIGINT: Returns = Returns::Always(DataType::Int64);
const TEXT: Returns = Returns::Always(DataType::Utf8View);
/// Trino's radius, so that distances agree with its own.
const EARTH_RADIUS_KILOMETRES: f64 = 6371.01;
/// A disk of this radius has 750,000 cells, and the library cannot be stopped while it lists them.
pub(super) const MAX_DISK_RADIUS: u32 = 500;

pub(super) fn all() -> Vec<Function> {
    let of_cell = |result, kernel| [overload(&[Integer], result, kernel)];
    let cells = Returns::Always(DataType::new_list(DataType::Int64, true));
    vec![
        builtin("great_circle_distance", [overload(&[Float; 4], DOUBLE, distance)])
            .example("round(great_circle_distance(53.55, 9.99, 54.32, 10.14))", "In kilometres, on a sphere"),
        builtin("geohash_encode", [overload(&[Float, Float, Integer], TEXT, encode_geohash)])
            .example("geohash_encode(53.55, 9.99, 6)", "With 1 to 12 characters"),
        builtin(
            "geohash_to_lat",
            [overload(&[Text], DOUBLE, |hashes| geohash_centre(hashes, |point| point.y))],
        )
        .example("geohash_to_lat('u1')", "Of the centre. Likewise `geohash_to_lng`"),
        builtin(
            "geohash_to_lng",
            [overload(&[Text], DOUBLE, |hashes| geohash_centre(hashes, |point| point.x))],
        ),
        builtin("h3_latlng_to_cell", [overload(&[Float, Float, Integer], BIGINT, cell_at)])
            .example("h3_latlng_to_cell(53.55, 9.99, 7)", "At a resolution from 0 to 15"),
        builtin("h3_cell_to_lat", of_cell(DOUBLE, |cells| cell_centre(cells, LatLng::lat))).example(
            "round(h3_cell_to_lat(h3_latlng_to_cell(53.55, 9.99, 7)))",
            "Of the centre. Likewise `h3_cell_to_lng`",
        ),
        builtin("h3_cell_to_lng", of_cell(DOUBLE, |cells| cell_centre(cells, LatLng::lng))),
        builtin("h3_h3_to_string", of_cell(TEXT, cell_to_text))
            .example("h3_h3_to_string(h3_latlng_to_cell(53.55, 9.99, 7))", ""),
        builtin("h3_string_to_h3", [overload(&[Text], BIGINT, cell_from_text)])
            .example("h3_string_to_h3('8928308280fffff')", ""),
        builtin("h3_is_valid_cell", of_cell(Returns::Always(DataType::Boolean), is_valid_cell))
            .example("h3_is_valid_cell(7)", "The other functions fail on an invalid cell"),
        builtin("h3_get_resolution", of_cell(Returns::Always(DataType::Int32), resolution_of_cell))
            .example("h3_get_resolution(617700169958293503)", ""),
        builtin("h3_cell_to_parent", [overload(&[Integer; 2], BIGINT, parent)]).example(
            "h3_cell_to_parent(617700169958293503, 5)",
            "Null for a finer resolution than the cell's",
        ),
        builtin("h3_grid_disk", [overload(&[Integer; 2], cells, disk)]).example(
            "cardinality(h3_grid_disk(617700169958293503, 1))",
            "The cells within so many steps, up to 500",
        ),
        builtin("h3_grid_distance", [overload(&[Integer; 2], BIGINT, grid_distance)]).example(
            "h3_grid_distance(617700169958293503, 617700169957507071)",
            "In steps. Null where H3 finds no path, as across a pentagon",
        ),
    ]
}

fn invalid(reason: impl Display) -> Error {
    ErrorKind::InvalidArgument.with(reason.to_string())
}

/// Reads the latitude at `index`, and the longitude after it.
fn points(arguments: &Arguments, index: usize) -> impl Fn(usize) -> Result<(f64, f64)> {
    let [latitude, longitude] = [index, index + 1].map(|index| arguments.read::<Float64Type>(index));
    move |row| match (latitude(row), longitude(row)) {
        point @ (-90.0..=90.0, -180.0..=180.0) => Ok(point),
        (latitude, longitude) => Err(invalid(format!(
            "({latitude}, {longitude}) is not a point on the Earth"
        ))
        .with_hint("The latitude comes first, from -90 to 90, and then the longitude, from -180 to 180.")),
    }
}

/// Vincenty's formula for a sphere, which is accurate for near points and for opposite ones.
fn distance(arguments: &Arguments) -> Result<ArrayRef> {
    let [from, to] = [0, 2].map(|index| points(arguments, index));
    arguments.map::<Float64Type>(|row| {
        let (from, to) = (from(row)?, to(row)?);
        let ((from_sine, from_cosine), (to_sine, to_cosine)) =
            (from.0.to_radians().sin_cos(), to.0.to_radians().sin_cos());
        let (sine, cosine) = (from.1.to_radians() - to.1.to_radians()).sin_cos();
        let (east, north) = (to_cosine * sine, from_cosine * to_sine - from_sine * to_cosine * cosine);
        let along = from_sine * to_sine + from_cosine * to_cosine * cosine;
        Ok((east * east + north * north).sqrt().atan2(along) * EARTH_RADIUS_KILOMETRES)
    })
}

fn encode_geohash(arguments: &Arguments) -> Result<ArrayRef> {
    // The library wraps the northern and the eastern edge around. This is well within the smallest cell there.
    const MARGIN_DEGREES: f64 = 1e-9;
    let (point, length) = (points(arguments, 0), arguments.read::<Int64Type>(2));
    arguments.map_text(|row, text| {
        let (latitude, longitude) = point(row)?;
        let point =
            Coord { x: longitude.min(180.0 - MARGIN_DEGREES), y: latitude.min(90.0 - MARGIN_DEGREES) };
        let hash = geohash::encode(point, length(row).try_into().unwrap_or(0));
        *text = hash.map_err(|_| invalid("a geohash has from 1 to 12 characters"))?;
        Ok(true)
    })
}

fn geohash_centre(arguments: &Arguments, pick: fn(Coord) -> f64) -> Result<ArrayRef> {
    let hash = arguments.text(0);
    arguments.map::<Float64Type>(|row| {
        let hash = hash(row);
        let cell = Some(hash)
            .filter(|hash| (1..=12).contains(&hash.len()))
            .and_then(|hash| geohash::decode(hash).ok());
        cell.map(|(centre, ..)| pick(centre))
            .ok_or_else(|| invalid(format!("\"{hash:.200}\" is not a geohash")))
    })
}

fn cells(arguments: &Arguments, index: usize) -> impl Fn(usize) -> Result<CellIndex> {
    let number = arguments.read::<Int64Type>(index);
    move |row| {
        CellIndex::try_from(number(row) as u64)
            .map_err(|_| invalid(format!("{} is not an H3 cell", number(row))))
    }
}

/// A cell's highest bit is zero, so it fits a `bigint`.
fn number_of(cell: CellIndex) -> i64 {
    u64::from(cell) as i64
}

fn resolution(number: i64) -> Result<Resolution> {
    let resolution = u8::try_from(number).ok().and_then(|number| Resolution::try_from(number).ok());
    resolution.ok_or_else(|| invalid("an H3 resolution is from 0 to 15"))
}

fn cell_at(arguments: &Arguments) -> Result<ArrayRef> {
    let (point, level) = (points(arguments, 0), arguments.read::<Int64Type>(2));
    arguments.map::<Int64Type>(|row| {
        let (latitude, longitude) = point(row)?;
        Ok(number_of(LatLng::new(latitude, longitude).map_err(invalid)?.to_cell(resolution(level(row))?)))
    })
}

fn cell_centre(arguments: &Arguments, pick: fn(LatLng) -> f64) -> Result<ArrayRef> {
    let cell = cells(arguments, 0);
    arguments.map::<Float64Type>(|row| Ok(pick(cell(row)?.into())))
}

fn cell_to_text(arguments: &Arguments) -> Result<ArrayRef> {
    let cell = cells(arguments, 0);
    arguments.map_text(|row, text| Ok(write!(text, "{}", cell(row)?).is_ok()))
}

fn cell_from_text(arguments: &Arguments) -> Result<ArrayRef> {
    let text = arguments.text(0);
    arguments.map::<Int64Type>(|row| {
        text(row)
            .parse()
            .map(number_of)
            .map_err(|_| invalid(format!("\"{:.200}\" is not an H3 cell", text(row))))
    })
}

fn is_valid_cell(arguments: &Arguments) -> Result<ArrayRef> {
    let number = arguments.read::<Int64Type>(0);
    arguments.collect::<_, BooleanArray>(|row| Ok(Some(CellIndex::try_from(number(row) as u64).is_ok())))
}

fn resolution_of_cell(arguments: &Arguments) -> Result<ArrayRef> {
    let cell = cells(arguments, 0);
    arguments.map::<Int32Type>(|row| Ok(u8::from(cell(row)?.resolution()).into()))
}

fn parent(arguments: &Arguments) -> Result<ArrayRef> {
    let (cell, level) = (cells(arguments, 0), arguments.read::<Int64Type>(1));
    arguments.collect::<_, Int64Array>(|row| Ok(cell(row)?.parent(resolution(level(row))?).map(number_of)))
}

fn disk(arguments: &Arguments) -> Result<ArrayRef> {
    let (cell, radius) = (cells(arguments, 0), arguments.read::<Int64Type>(1));
    let add = |row, numbers: &mut Vec<i64>| {
        let Ok(radius @ ..=MAX_DISK_RADIUS) = u32::try_from(radius(row)) else {
            return Err(invalid(format!("the radius of a disk is from 0 to {MAX_DISK_RADIUS}")));
        };
        numbers.extend(cell(row)?.grid_disk::<Vec<_>>(radius).into_iter().map(number_of));
        stop::check().map(|()| true)
    };
    arguments.map_lists(add, |numbers| Ok(Arc::new(Int64Array::from(numbers))))
}

fn grid_distance(arguments: &Arguments) -> Result<ArrayRef> {
    let [from, to] = [0, 1].map(|index| cells(arguments, index));
    arguments.collect::<_, Int64Array>(|row| {
        let (from, to) = (from(row)?, to(row)?);
        if from.resolution() != to.resolution() {
            return Err(invalid("the cells must have the same resolution"));
        }
        Ok(from.grid_distance(to).ok().map(i64::from))
    })
}
