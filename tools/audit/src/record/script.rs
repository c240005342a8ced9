//! Makes up transactions. No statement depends on an answer, so none can fail by its own fault.

use std::ops::Range;

use rand::prelude::*;

use crate::statement::{HOT_ROWS, MODULUS, Statement, Table};

const SAVEPOINT_DEPTH_MAX: usize = 6;

/// How large a writer's transactions are.
#[derive(Clone, Copy)]
pub struct Size {
    /// The keys of its table are below this.
    pub keys: i64,
    pub rows_per_statement_max: i64,
    pub steps_max: usize,
    /// The share of steps that are DDL.
    pub ddl: f64,
}

impl Size {
    pub const SMALL: Size = Size { keys: 60, rows_per_statement_max: 4, steps_max: 6, ddl: 0.01 };

    pub fn job(keys: i64) -> Size {
        Size { keys, rows_per_statement_max: keys / 4, steps_max: 60, ddl: 0.02 }
    }
}

pub struct Script<'a> {
    dice: &'a mut StdRng,
    size: Size,
    table: Table,
    depth: usize,
    statements: Vec<Statement>,
}

impl Script<'_> {
    pub fn write(dice: &mut StdRng, writer: usize, size: Size) -> Vec<Statement> {
        let steps = dice.random_range(size.steps_max / 4..=size.steps_max);
        let mut script = Script { dice, size, table: Table::Own(writer), depth: 0, statements: Vec::new() };
        // Waits for this writer's last transaction, if that one's outcome is still open.
        script.update_shared(HOT_ROWS + writer as i64);
        (0..steps).for_each(|_| script.step());
        if script.dice.random() {
            let key = script.hot_key();
            script.update_shared(key);
        }
        script.statements
    }

    /// The same with `FOR UPDATE`, subqueries in writes and `REPEATABLE READ`. A job seldom has the last, since any commit
    /// beside it is a conflict.
    pub fn write_locking(dice: &mut StdRng, writer: usize, size: Size, is_job: bool) -> Vec<Statement> {
        let steps = dice.random_range(size.steps_max / 4..=size.steps_max);
        let is_repeatable = dice.random_bool(if is_job { 0.1 } else { 0.4 });
        let statements = Vec::from_iter(is_repeatable.then_some(Statement::RepeatableRead));
        let mut script = Script { dice, size, table: Table::Own(writer), depth: 0, statements };
        script.update_shared(HOT_ROWS + writer as i64);
        for _ in 0..steps {
            let (table, keys) = (script.table, script.keys());
            match script.dice.random_range(0..10) {
                0 => script.statements.push(Statement::Lock { table, keys }),
                1 => script.statements.push(Statement::DeleteFound { table, keys }),
                _ => script.step(),
            }
        }
        script.derive_from_hot_row();
        script.statements
    }

    /// If the lock lets another writer by, the value that is read is not the one at this commit's place in the order.
    fn derive_from_hot_row(&mut self) {
        let (source, keys) = (self.hot_key(), self.keys());
        self.statements.push(Statement::Lock { table: Table::Shared, keys: source..source + 1 });
        self.statements.push(Statement::Derive { table: self.table, keys, source });
        if self.dice.random() {
            self.statements.push(Statement::Derive { table: Table::Shared, keys: source..source + 1, source });
            self.update_shared(source);
        }
    }

    fn step(&mut self) {
        let (table, keys, salt) = (self.table, self.keys(), self.salt());
        if self.dice.random_bool(self.size.ddl) {
            return self.statements.extend(match self.dice.random_range(0..4) {
                0 => vec![Statement::Drop(table), Statement::Create(table)],
                1 => vec![Statement::Truncate(table)],
                _ => vec![Statement::AddColumn { table, default: self.dice.random_range(0..i64::MAX) }],
            });
        }
        match self.dice.random_range(0..20) {
            0..5 => self.statements.push(Statement::Upsert { table, keys, salt }),
            5..8 => self.statements.push(Statement::Update { table, keys, salt }),
            8..10 => self.statements.push(Statement::Delete { table, keys }),
            10..12 => self.move_to_the_other_half(keys),
            12 => self.borrow_hot_row(Statement::Upsert { table, keys, salt }),
            _ => self.savepoint_command(),
        }
    }

    fn move_to_the_other_half(&mut self, keys: Range<i64>) {
        let (table, half) = (self.table, self.size.keys / 2);
        let by = if keys.start < half { half } else { -half };
        self.statements.push(Statement::Delete { table, keys: keys.start + by..keys.end + by });
        self.statements.push(Statement::Move { table, keys, by });
    }

    /// Others then commit to a row that has a rolled-back version in this open transaction.
    fn borrow_hot_row(&mut self, meanwhile: Statement) {
        let key = self.hot_key();
        self.statements.push(Statement::Savepoint(self.depth));
        self.update_shared(key);
        self.statements.extend([meanwhile, Statement::RollbackTo(self.depth), Statement::Release(self.depth)]);
    }

    fn savepoint_command(&mut self) {
        let outer = self.dice.random_range(0..self.depth.max(1));
        let (statement, depth) = match self.dice.random_range(0..4) {
            0 if self.depth > 0 => (Statement::RollbackTo(outer), outer + 1),
            1 if self.depth > 0 => (Statement::Release(outer), outer),
            _ if self.depth < SAVEPOINT_DEPTH_MAX => (Statement::Savepoint(self.depth), self.depth + 1),
            _ => return,
        };
        self.statements.push(statement);
        self.depth = depth;
    }

    fn update_shared(&mut self, key: i64) {
        let salt = self.salt();
        self.statements.push(Statement::Update { table: Table::Shared, keys: key..key + 1, salt });
    }

    fn keys(&mut self) -> Range<i64> {
        let rows = self.dice.random_range(1..=self.size.rows_per_statement_max);
        let start = self.dice.random_range(0..self.size.keys - rows);
        start..start + rows
    }

    fn hot_key(&mut self) -> i64 {
        self.dice.random_range(0..HOT_ROWS)
    }

    fn salt(&mut self) -> i64 {
        self.dice.random_range(0..MODULUS)
    }
}
