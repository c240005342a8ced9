//! The types, values and functions of `families.toml`, which explains each field.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use serde::Deserialize;

use crate::answers::Twins;

pub static FAMILIES: LazyLock<Vec<Family>> = LazyLock::new(|| {
    let named: BTreeMap<String, Family> =
        toml::from_str(include_str!("families.toml")).expect("families.toml is valid");
    named.into_iter().map(|(name, family)| Family { name, ..family }).collect()
});

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Family {
    #[serde(skip)]
    pub name: String,
    #[serde(rename = "type")]
    pub ty: String,
    pub values: Vec<String>,
    #[serde(default)]
    pub columns: BTreeMap<String, String>,
    #[serde(default)]
    pub forms: Vec<String>,
    #[serde(default)]
    pub rare: Vec<String>,
    #[serde(default)]
    pub sums: Vec<String>,
    pub twins: Option<Twins>,
    #[serde(default = "usual_weight")]
    pub weight: u32,
    #[serde(default)]
    pub keyless: bool,
}

fn usual_weight() -> u32 {
    10
}

pub fn family(name: &str) -> &'static Family {
    FAMILIES.iter().find(|family| family.name == name).unwrap_or_else(|| panic!("there is no family {name}"))
}

impl PartialEq for Family {
    fn eq(&self, other: &Family) -> bool {
        self.name == other.name
    }
}
