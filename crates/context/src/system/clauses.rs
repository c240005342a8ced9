//! Follows a definition as PostgreSQL prints it, far enough to tell `schema.object` from `table.column`. Keywords are in
//! capitals there, and a name with capitals is quoted.

#[derive(Default)]
pub(super) struct Clauses<'a> {
    /// The innermost pair of brackets, and those around it.
    level: Level,
    outer: Vec<Level>,
    previous: &'a str,
    /// The names of the `WITH` queries in sight, as printed, each with the count of the brackets around its clause.
    with_queries: Vec<(usize, &'a str)>,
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

    /// Whether the next name would be taken for a `WITH` query, if it were only `name`. As in PostgreSQL's
    /// `generate_relation_name`, all the queries of a clause count, even within the first of them.
    pub fn is_with_query(&self, name: &str) -> bool {
        self.level.clause == Clause::Tables
            && self.previous != ":"
            && self.with_queries.iter().any(|(_, query)| *query == name)
    }

    /// Moves past `token`. Those that come after it are `ahead`.
    pub fn pass(&mut self, token: &'a str, ahead: impl Iterator<Item = &'a str>) {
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
            ")" | "]" => {
                *level = self.outer.pop().unwrap_or_default();
                self.with_queries.retain(|(depth, _)| *depth <= self.outer.len());
            }
            ";" => self.with_queries.clear(),
            "WITH" => self.with_queries.extend(query_names(ahead).into_iter().map(|name| (self.outer.len(), name))),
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

/// The names that a `WITH` defines, given the tokens after it. `WITH ORDINALITY` and its kin define none.
fn query_names<'a>(tokens: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
    let (mut names, mut depth, mut item, mut is_first) = (Vec::new(), 0, None, true);
    for token in tokens.filter(|token| !token.trim().is_empty() && *token != "RECURSIVE") {
        match token {
            _ if is_first && token.starts_with(|it: char| it.is_ascii_uppercase() || it == '(') => break,
            "(" => depth += 1,
            ")" if depth > 0 => depth -= 1,
            _ if depth > 0 => {}
            ")" | ";" | "SELECT" | "VALUES" | "INSERT" | "UPDATE" | "DELETE" | "MERGE" => break,
            "AS" => names.extend(item.take()),
            "," => item = None,
            _ => _ = item.get_or_insert(token),
        }
        is_first = false;
    }
    names
}
