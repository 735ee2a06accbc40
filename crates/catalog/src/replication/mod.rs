//! Keeps each file on its two stores, and watches over the stores' disks.

pub(crate) mod anti_entropy;
pub(crate) mod catch_up;
pub(crate) mod copies;
pub(crate) mod lag;
pub(crate) mod readmission;
pub(crate) mod repair;
pub(crate) mod soundness;
pub(crate) mod store_list;
pub(crate) mod stores;
pub(crate) mod surplus_copies;
