//! An overview for a person: a row for each node, then the quorum and the open transactions, then whatever is wrong with
//! a node or a table.

use freshet_net::status::Duty;
use std::collections::BTreeSet;
use std::fmt::{self, Display};

use freshet_net::status::VoterState;

use super::{Observation, Overview};
use crate::quorum::Quorum;
use crate::text::{size, table};

const TRANSACTIONS_SHOWN_MAX: usize = 5;

impl Display for Overview {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let header = ["NODE", "ROLE", "STATE", "POSITION", "LAG", "MEMORY", "DISK", "OPEN", "UPSTREAM"];
        f.write_str(&table(&header, self.nodes.iter().map(Observation::cells)))?;
        self.write_quorum(f)?;
        self.nodes.iter().try_for_each(|node| node.write_transactions(f))?;
        self.nodes.iter().try_for_each(|node| node.write_trouble(f))?;
        self.write_problems(f)?;
        self.write_tables(f)
    }
}

impl Overview {
    /// Each is told of once, with the first node that has it.
    fn write_problems(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut told = BTreeSet::new();
        for (node, status) in self.nodes.iter().filter_map(|node| Some((node, node.status.as_ref()?))) {
            let problems = status.collations.iter().chain(&status.mirror).chain(&status.index_problems);
            for problem in problems.filter(|problem| told.insert(*problem)) {
                write!(f, "\n{}: {problem}", node.name)?;
            }
            if let Some(reads) = status.reads.as_ref().filter(|reads| told.insert(*reads)) {
                write!(f, "\n{}: reads {reads}", node.name)?;
            }
            if let Some(count @ 1..) = status.statements.as_ref().map(|statements| statements.recent_refusals) {
                write!(
                    f,
                    "\n{}: {count} statements were not supported in the last five minutes; see pg_stat_statements",
                    node.name
                )?;
            }
            for dir in &status.kept_copies {
                write!(f, "\n{}: {}", node.name, freshet_net::status::describe_kept_copy(dir))?;
            }
        }
        Ok(())
    }

    /// Nodes mostly agree, so each table is told of once, as the first node that lists it has it.
    fn write_tables(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let statuses = || self.nodes.iter().filter_map(|node| Some((node, &node.status.as_ref()?.tables)));
        let mut told = BTreeSet::new();
        for table in statuses().flat_map(|(_, tables)| &tables.not_streaming) {
            if told.insert(&table.name) {
                write!(f, "\n{table}")?;
            }
        }
        for column in statuses().flat_map(|(_, tables)| &tables.refused_columns).collect::<BTreeSet<_>>() {
            write!(f, "\n{column}; to have it, {}", freshet_types::RefusedColumn::REMEDY)?;
        }
        match statuses().find(|(_, tables)| tables.unlisted() > 0) {
            Some((node, tables)) => write!(f, "\nand {} more: see http://{}/health", tables.unlisted(), node.http),
            None => Ok(()),
        }
    }
}

impl Overview {
    fn write_quorum(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.leader().and_then(|leader| Some((&leader.name, leader.group()?))) {
            Some((name, group)) => write!(f, "\n{name} is the leader, in term {}. {}", group.term, Quorum::of(group)),
            None if self.nodes.iter().any(|node| node.group().is_some()) => {
                write!(f, "\nThere is no leader, so writes wait.")
            }
            None => Ok(()),
        }
    }
}

impl Observation {
    fn cells(&self) -> Vec<String> {
        let Some(status) = &self.status else { return vec![self.name.clone(), "-".into(), "down".into()] };
        let (memory, disk) = (status.memory, status.disk);
        let state = match status.base_backup {
            Some(copy) => format!("base backup {}%", copy.copied_bytes * 100 / copy.total_bytes.max(1)),
            None if let Some(group) = &status.group
                && (status.ready || matches!(group.state, VoterState::Joining | VoterState::Candidate)) =>
            {
                group.state.to_string()
            }
            None if status.ready && status.duty == Some(Duty::Standby) => "standby".into(),
            None if status.ready && status.duty == Some(Duty::Alone) => "ready, no standby".into(),
            None if status.ready => match status.tables.copying + status.tables.set_aside {
                0 => "ready".into(),
                1 => "ready, but for 1 table".into(),
                tables => format!("ready, but for {tables} tables"),
            },
            None => "not ready".into(),
        };
        vec![
            self.name.clone(),
            status.role.to_string(),
            state,
            status.position.to_string(),
            status.lag_seconds.map_or("-".into(), |seconds| format!("{seconds:.3} s")),
            format!("{} of {}", size(memory.resident_bytes), size(memory.budget_bytes)),
            size(disk.log_bytes + disk.spool_bytes + disk.store_bytes),
            self.open_count.to_string(),
            status.upstream.clone().unwrap_or("-".into()),
        ]
    }

    fn write_trouble(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if let Some(trouble) = self.trouble() {
            write!(f, "\n{}: {trouble}", self.name)?;
        }
        if let Some(advice) = self.status.as_ref().and_then(|status| status.advice.as_ref()) {
            write!(f, "; {advice}")?;
        }
        Ok(())
    }

    fn write_transactions(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let open = self.status.as_ref().map_or(&[][..], |status| &status.open_transactions);
        for transaction in open.iter().take(TRANSACTIONS_SHOWN_MAX) {
            let [received, staged, cut] =
                [transaction.received_bytes, transaction.staged_bytes, transaction.cut_bytes].map(size);
            write!(
                f,
                "\n{}: transaction {} is open: {received} received, {staged} staged, {cut} cut",
                self.name, transaction.xid
            )?;
        }
        if self.open_count > TRANSACTIONS_SHOWN_MAX {
            write!(f, "\n{}: and {} more", self.name, self.open_count - TRANSACTIONS_SHOWN_MAX)?;
        }
        Ok(())
    }
}
