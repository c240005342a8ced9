//! The only way to walk one of sqlparser's trees.
//!
//! sqlparser's own walk is generic in its visitor, so each visitor would compile another copy of it:
//! some 600 kB, with a stack guard at every node. Here it is compiled twice, to read and to change,
//! and calls the visitor through `dyn`. The guards stay. `clippy.toml` forbids the generic entries.

use std::ops::ControlFlow;

use sqlparser::ast::{self, Expr, ObjectName, Visitor, VisitorMut};

/// Walks `tree` until a hook of the visitor breaks.
pub fn visit<V: Visitor>(tree: &impl Tree, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut catcher = Catcher { visitor, caught: None };
    let _ = tree.read(&mut Reader(&mut catcher));
    catcher.caught.map_or(ControlFlow::Continue(()), ControlFlow::Break)
}

/// As [`visit`], for a visitor that may change the tree.
pub fn visit_mut<V: VisitorMut>(tree: &mut impl Tree, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut catcher = Catcher { visitor, caught: None };
    let _ = tree.change(&mut Changer(&mut catcher));
    catcher.caught.map_or(ControlFlow::Continue(()), ControlFlow::Break)
}

/// Calls `each` with every expression, before its parts.
pub fn visit_expressions<B>(tree: &impl Tree, each: impl FnMut(&Expr) -> ControlFlow<B>) -> ControlFlow<B> {
    struct Each<F>(F);
    impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for Each<F> {
        type Break = B;

        fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
            self.0(expr)
        }
    }
    visit(tree, &mut Each(each))
}

/// Calls `each` with every expression, after its parts. So what `each` puts in its place is not walked.
pub fn visit_expressions_mut<B>(tree: &mut impl Tree, each: impl FnMut(&mut Expr) -> ControlFlow<B>) -> ControlFlow<B> {
    struct Each<F>(F);
    impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for Each<F> {
        type Break = B;

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
            self.0(expr)
        }
    }
    visit_mut(tree, &mut Each(each))
}

/// Calls `each` with every name that stands for a table.
pub fn visit_relations<B>(tree: &impl Tree, each: impl FnMut(&ObjectName) -> ControlFlow<B>) -> ControlFlow<B> {
    struct Each<F>(F);
    impl<B, F: FnMut(&ObjectName) -> ControlFlow<B>> Visitor for Each<F> {
        type Break = B;

        fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<B> {
            self.0(name)
        }
    }
    visit(tree, &mut Each(each))
}

/// A node at which a walk may start. To start at another kind, add it to the list below.
pub trait Tree {
    #[doc(hidden)]
    fn read(&self, reader: &mut Reader<'_>) -> ControlFlow<()>;
    #[doc(hidden)]
    fn change(&mut self, changer: &mut Changer<'_>) -> ControlFlow<()>;
}

macro_rules! trees {
    ($($node:ident),*) => {$(
        // Inlined, the walk would be compiled again in each crate that starts one.
        #[allow(clippy::disallowed_methods, reason = "these are the two walks")]
        impl Tree for ast::$node {
            #[inline(never)]
            fn read(&self, reader: &mut Reader<'_>) -> ControlFlow<()> {
                ast::Visit::visit(self, reader)
            }

            #[inline(never)]
            fn change(&mut self, changer: &mut Changer<'_>) -> ControlFlow<()> {
                ast::VisitMut::visit(self, changer)
            }
        }
    )*};
}

trees!(Statement, Query, SetExpr, Select, SelectItem, Distinct, TableFactor, TableAliasColumnDef, JoinOperator);
trees!(GroupByExpr, NamedWindowDefinition, OrderBy, OrderByExpr, Expr, Function, ObjectName, Ident);

impl<T: Tree> Tree for Box<T> {
    fn read(&self, reader: &mut Reader<'_>) -> ControlFlow<()> {
        T::read(self, reader)
    }

    fn change(&mut self, changer: &mut Changer<'_>) -> ControlFlow<()> {
        T::change(self, changer)
    }
}

impl<T: Tree> Tree for Option<T> {
    fn read(&self, reader: &mut Reader<'_>) -> ControlFlow<()> {
        self.iter().try_for_each(|tree| tree.read(reader))
    }

    fn change(&mut self, changer: &mut Changer<'_>) -> ControlFlow<()> {
        self.iter_mut().try_for_each(|tree| tree.change(changer))
    }
}

impl<T: Tree> Tree for Vec<T> {
    fn read(&self, reader: &mut Reader<'_>) -> ControlFlow<()> {
        self.iter().try_for_each(|tree| tree.read(reader))
    }

    fn change(&mut self, changer: &mut Changer<'_>) -> ControlFlow<()> {
        self.iter_mut().try_for_each(|tree| tree.change(changer))
    }
}

/// The one [`Visitor`] for which sqlparser's walk is compiled.
pub struct Reader<'a>(&'a mut dyn Visitor<Break = ()>);

/// The one [`VisitorMut`] for which it is.
pub struct Changer<'a>(&'a mut dyn VisitorMut<Break = ()>);

/// Keeps the value with which a visitor breaks, so that all visitors have one `dyn` type.
struct Catcher<'a, V, B> {
    visitor: &'a mut V,
    caught: Option<B>,
}

/// Passes each hook on, from the adapters through a [`Catcher`] to the visitor. A hook that a later
/// sqlparser adds would be dropped in silence, so Clippy demands them all.
macro_rules! pass_on {
    ($($hook:ident $node:ident),* $(,)?) => {
        #[deny(clippy::missing_trait_methods)]
        impl Visitor for Reader<'_> {
            type Break = ();
            $(fn $hook(&mut self, node: &ast::$node) -> ControlFlow<()> {
                self.0.$hook(node)
            })*
        }

        #[deny(clippy::missing_trait_methods)]
        impl VisitorMut for Changer<'_> {
            type Break = ();
            $(fn $hook(&mut self, node: &mut ast::$node) -> ControlFlow<()> {
                self.0.$hook(node)
            })*
        }

        impl<V: Visitor> Visitor for Catcher<'_, V, V::Break> {
            type Break = ();
            $(fn $hook(&mut self, node: &ast::$node) -> ControlFlow<()> {
                self.visitor.$hook(node).map_break(|value| self.caught = Some(value))
            })*
        }

        impl<V: VisitorMut> VisitorMut for Catcher<'_, V, V::Break> {
            type Break = ();
            $(fn $hook(&mut self, node: &mut ast::$node) -> ControlFlow<()> {
                self.visitor.$hook(node).map_break(|value| self.caught = Some(value))
            })*
        }
    };
}

pass_on! {
    pre_visit_statement Statement, post_visit_statement Statement,
    pre_visit_query Query, post_visit_query Query,
    pre_visit_select Select, post_visit_select Select,
    pre_visit_table_factor TableFactor, post_visit_table_factor TableFactor,
    pre_visit_relation ObjectName, post_visit_relation ObjectName,
    pre_visit_group_by GroupByExpr, post_visit_group_by GroupByExpr,
    pre_visit_order_by OrderBy, post_visit_order_by OrderBy,
    pre_visit_order_by_expr OrderByExpr, post_visit_order_by_expr OrderByExpr,
    pre_visit_expr Expr, post_visit_expr Expr,
    pre_visit_value ValueWithSpan, post_visit_value ValueWithSpan,
    pre_visit_ident Ident, post_visit_ident Ident,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parse_query;

    #[test]
    fn a_walk_stops_at_the_first_break_and_gives_its_value() {
        let (query, mut seen) = (parse_query("SELECT a + b, c FROM t").unwrap(), Vec::new());
        let outcome = visit_expressions(&query, |expr| {
            seen.push(expr.to_string());
            if seen.len() == 3 { ControlFlow::Break("third") } else { ControlFlow::Continue(()) }
        });
        assert_eq!((outcome, seen), (ControlFlow::Break("third"), ["a + b", "a", "b"].map(String::from).into()));
    }

    #[test]
    fn what_replaces_an_expression_is_not_walked() {
        let mut query = parse_query("SELECT a + b").unwrap();
        let ControlFlow::<std::convert::Infallible>::Continue(()) = visit_expressions_mut(&mut query, |expr| {
            *expr = Expr::Nested(Box::new(expr.clone()));
            ControlFlow::Continue(())
        });
        assert_eq!(query.to_string(), "SELECT ((a) + (b))");
    }
}
