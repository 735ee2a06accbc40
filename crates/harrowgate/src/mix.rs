//! Interactive traffic: short queries drawn from weighted templates, arriving at random and in bursts.

use std::time::Duration;

use chrono::DateTime;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::DataSet;
use crate::rows::{DEPOTS, FIRST_SECOND, zipf};
use crate::tables::{SEGMENTS, tracking_text};

const BURST_EVERY_SECONDS: usize = 20;
/// A burst's queries arrive within one second.
const BURST_QUERIES: usize = 300;
/// Analysts rerun their own queries.
const REPEAT_PROBABILITY: f64 = 0.5;

/// A name, a weight, and SQL with placeholders.
type Template = (&'static str, f64, &'static str);

macro_rules! templates {
    ($folder:literal; $($name:literal: $weight:literal,)*) => {
        &[$(($name, $weight, include_str!(concat!("../../../benchmarks/harrowgate/queries/", $folder, "/", $name, ".sql")))),*]
    };
}

const USUAL: &[Template] = templates! {
    "interactive";
    "depot_day": 45.0,
    "segment_size": 15.0,
    "dearest_orders": 15.0,
    "order_readings": 13.0,
    "damage_by_service": 11.5,
    "quarter_by_region": 0.5,
};

/// Added to the usual ones, these make a third of the traffic.
const HEAVIER: &[Template] = templates! {
    "heavier_mix";
    "order_by_tracking": 15.0,
    "order_history": 12.0,
    "customer_month": 10.0,
    "address_search": 9.0,
    "late_by_carrier": 4.0,
};

#[derive(Clone, Debug)]
pub struct Request {
    /// When it is sent, from the start, however the earlier ones are faring.
    pub due: Duration,
    pub template: &'static str,
    pub sql: String,
    /// A line for each row, if the definition of the rows gives that at once.
    pub answer: Option<String>,
}

pub struct Mix {
    data: DataSet,
    templates: Vec<Template>,
    random: StdRng,
}

impl Mix {
    /// The most queries that analysts have in flight.
    pub const CONNECTIONS: usize = 300;

    pub fn new(data: DataSet, seed: u64) -> Self {
        Self { data, templates: USUAL.to_vec(), random: StdRng::seed_from_u64(seed) }
    }

    /// With lookups by ids that no table is sorted by, text search and month-wide joins.
    pub fn heavier(data: DataSet, seed: u64) -> Self {
        Self { templates: [USUAL, HEAVIER].concat(), ..Self::new(data, seed) }
    }

    /// `per_second` queries a second and the bursts besides, in the order of their arrival.
    pub fn schedule(&mut self, per_second: u32, seconds: u32) -> Vec<Request> {
        let steady = (0..per_second * seconds).map(|_| 0.0..f64::from(seconds));
        let starts = (BURST_EVERY_SECONDS as u32 / 2..seconds).step_by(BURST_EVERY_SECONDS).map(f64::from);
        let bursts = starts.flat_map(|start| std::iter::repeat_n(start..start + 1.0, BURST_QUERIES));
        let mut requests: Vec<Request> = Vec::new();
        for window in steady.chain(bursts) {
            let due = Duration::from_secs_f64(self.random.random_range(window));
            let earlier =
                requests.choose(&mut self.random).filter(|_| self.random.random_bool(REPEAT_PROBABILITY));
            let request = earlier.cloned().unwrap_or_else(|| self.draw());
            requests.push(Request { due, ..request });
        }
        requests.sort_by_key(|request| request.due);
        requests
    }

    /// Recent days and busy depots are asked about most.
    fn draw(&mut self) -> Request {
        let random = &mut self.random;
        let &(name, _, text) =
            self.templates.choose_weighted(random, |template| template.1).expect("weights are positive");
        let day = 365 - zipf(random.random(), 365);
        let date = DateTime::from_timestamp(FIRST_SECOND + day * 86_400, 0).unwrap_or_default().date_naive();
        let order = (day as f64 + random.random::<f64>()) * self.data.orders as f64 / 365.0;
        let order = self.data.order(order as i64);
        let sql = text
            .replace("{day}", &date.to_string())
            .replace("{depot}", &zipf(random.random(), DEPOTS).to_string())
            .replace("{segment}", SEGMENTS[random.random_range(0..SEGMENTS.len())])
            .replace("{order_id}", &order.id().to_string())
            .replace("{tracking_ref}", &tracking_text(order.tracking()))
            .replace("{customer}", &order.customer().to_string())
            .replace("{unit}", &(1000 + order.tracking() % 8000).to_string());
        let answer = (name == "order_by_tracking")
            .then(|| format!("{}, {}, {}\n", order.id(), order.customer(), order.service_level()));
        Request { due: Duration::ZERO, template: name, sql, answer }
    }
}
