//! Follows a definition as PostgreSQL prints it, far enough to tell `schema.object` from `table.column`. Keywords are in
//! capitals there, and a name with capitals is quoted.

#[derive(Default)]
pub(super) struct Clauses<'a> {
    /// The innermost pair of brackets, and those around it.
    level: Level,
    outer: Vec<Level>,
    previous: &'a str,
}

#[derive(Clone, Copy, Default)]
struct Level {
    clause: Clause,
    /// Only then does `FROM` begin a clause.
    is_query: bool,
    has_join: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Clause {
    /// No column has a qualifier outside a query.
    #[default]
    Outside,
    Tables,
    JoinCondition,
    Values,
}

impl<'a> Clauses<'a> {
    /// Whether the next name is no column's. Nor is one that a bracket follows.
    pub fn expects_object(&self) -> bool {
        matches!(self.level.clause, Clause::Outside | Clause::Tables) || [":", "COLLATE", "TO"].contains(&self.previous)
    }

    pub fn pass(&mut self, token: &'a str) {
        let (level, previous) = (&mut self.level, self.previous);
        match token {
            _ if token.trim().is_empty() => return,
            "(" | "[" => {
                let clause = match level.clause {
                    Clause::Outside => Clause::Outside,
                    Clause::Tables if ["FROM", "JOIN", "USING", ",", "("].contains(&previous) => Clause::Tables,
                    _ => Clause::Values,
                };
                self.outer.push(std::mem::replace(level, Level { clause, ..Level::default() }));
            }
            ")" | "]" => *level = self.outer.pop().unwrap_or_default(),
            "SELECT" => *level = Level { clause: Clause::Values, is_query: true, has_join: false },
            "INSERT" | "UPDATE" | "DELETE" => {
                *level = Level { clause: Clause::Tables, is_query: true, has_join: false }
            }
            "FROM" if level.is_query && previous != "DISTINCT" => level.clause = Clause::Tables,
            "JOIN" => (level.clause, level.has_join) = (Clause::Tables, true),
            "ON" if level.has_join => level.clause = Clause::JoinCondition,
            "," if level.clause == Clause::JoinCondition => level.clause = Clause::Tables,
            "WHERE" | "GROUP" | "ORDER" | "HAVING" | "WINDOW" | "OFFSET" | "LIMIT" | "SET" | "VALUES" | "RETURNING"
                if level.is_query || level.clause == Clause::Tables =>
            {
                level.clause = Clause::Values;
            }
            _ => {}
        }
        // The bounds of a slice have one colon between them.
        self.previous = if token == ":" && previous != "first colon" { "first colon" } else { token };
    }
}
