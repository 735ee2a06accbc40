//! Views, as the root keeps them, and the properties of materialized ones.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crossdock_protocol::UserId;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// The property of a table that makes it a materialized view, and holds its query.
pub const QUERY: &str = "crossdock.query";
/// The property that holds that query's [`QueryEnvironment`], as JSON.
pub const QUERY_ENVIRONMENT: &str = "crossdock.query-environment";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredView")]
pub struct View {
    pub query: String,
    pub environment: QueryEnvironment,
    /// By the column's name. The empty name is for the view itself.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub comments: BTreeMap<String, String>,
    /// Whether it was made by `CREATE EXTERNAL TABLE`, and so is a table to its users.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_external_table: bool,
}

/// What the meaning of a stored query depends on, besides its text. Older views have none of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QueryEnvironment {
    /// The zone in which its literals are read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time_zone: Option<String>,
    /// By table and name, the field ids of the columns that it read when it was written, and of their members.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub columns_read: BTreeMap<Uuid, BTreeMap<String, i32>>,
    /// By table, the greatest field id among its columns when the query was written. It never sees later columns.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub last_field_ids: BTreeMap<Uuid, i32>,
    /// The binder's choices that depended on which columns its tables had.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resolutions: Option<BTreeSet<String>>,
    /// By schema and name, the columns of the views that it read when it was written.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub columns_of_views: BTreeMap<String, BTreeMap<String, Vec<String>>>,
    /// The names of its result's columns when it was written.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub column_names: Vec<String>,
    /// By the name of each relation that it reads, the ids of the [`crate::Placement`]s that its author found.
    #[serde(skip_serializing_if = "BTreeMap::is_empty", alias = "trusted")]
    pub placements: BTreeMap<String, BTreeSet<u64>>,
    /// Those of the relations that were views. The list of an earlier version's materialized view does not say so itself.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub views_read: BTreeSet<String>,
    /// Only an earlier version wrote it.
    #[serde(skip_serializing)]
    pub schemas_placed_by: BTreeMap<String, UserId>,
}

/// Older roots hold only a view's query.
#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields)]
enum StoredView {
    Query(String),
    Whole {
        query: String,
        #[serde(default)]
        environment: Box<QueryEnvironment>,
        #[serde(default)]
        comments: BTreeMap<String, String>,
        #[serde(default)]
        is_external_table: bool,
    },
}

impl From<StoredView> for View {
    fn from(stored: StoredView) -> Self {
        match stored {
            StoredView::Query(query) => Self { query, ..Self::default() },
            StoredView::Whole { query, environment, comments, is_external_table } => {
                Self { query, environment: *environment, comments, is_external_table }
            }
        }
    }
}

impl View {
    /// `None` unless `properties` are those of a materialized view.
    pub fn materialized(properties: &HashMap<String, String>) -> Option<Self> {
        let query = properties.get(QUERY)?.clone();
        let environment = properties.get(QUERY_ENVIRONMENT).and_then(|json| serde_json::from_str(json).ok());
        Some(Self { query, environment: environment.unwrap_or_default(), ..Self::default() })
    }

    pub(crate) fn bytes(&self) -> usize {
        let columns = self.environment.columns_read.values().flat_map(BTreeMap::keys);
        let texts = self.comments.iter().flat_map(|(column, text)| [column, text]).chain(columns);
        let texts = texts.chain(self.environment.resolutions.iter().flatten());
        let texts = texts.chain(&self.environment.views_read).chain(self.environment.placements.keys());
        let of_views = self.environment.columns_of_views.values().flat_map(BTreeMap::values).flatten();
        let texts = texts.chain(of_views).chain(&self.environment.column_names);
        self.query.len() + texts.map(String::len).sum::<usize>()
    }
}
