use std::collections::BTreeMap;

use freshet_types::settings::ZoneHistory;

use super::{TimeZone, known_changes};

const MICROS: i64 = 1_000_000;

#[test]
fn a_sources_history_gives_every_later_year_its_last_rule() {
    for name in ["America/New_York", "Europe/London", "Australia/Lord_Howe", "America/Santiago", "Asia/Jerusalem"] {
        let own = TimeZone::default().for_session(name).unwrap();
        let changes = known_changes(name).into_iter().map(|second| (second, own.offset_at(second * MICROS)));
        let zones = BTreeMap::from([(name.to_owned(), ZoneHistory { offsets: changes.collect() })]);
        let recorded = TimeZone::utc_among(zones).for_session(&name.to_uppercase()).unwrap();
        assert_eq!(recorded.name(), name);
        let hours = (0..24 * 366 * 9).map(|hour| ZoneHistory::END + (hour - 24 * 366) * 3600);
        for second in hours.flat_map(|second| [second, second + 10_i64.pow(12)]) {
            assert_eq!(recorded.offset_at(second * MICROS), own.offset_at(second * MICROS), "{name} at {second}");
        }
        assert!(recorded.for_session("Asia/Tokyo").is_err(), "only the source's zones are known");
    }
}
