//! The source's own functions. Each family that has columns gets one, `drawn_FAMILY(a, b)`, whose body and
//! manner are drawn anew between queries.

use rand::Rng;
use rand::rngs::StdRng;

use super::{Expr, Generator, Query, Scope};
use crate::families::{FAMILIES, Family};
use crate::writes::Values;

/// Statements that create or replace every function.
pub fn routines(values: &Values, source_version: i32, dice: &mut StdRng) -> String {
    let mut generator = Generator::new(values, source_version, dice);
    FAMILIES.iter().filter(|family| !family.columns.is_empty()).map(|family| generator.routine(family)).collect()
}

/// A query of the schedule of functions.
pub fn query_with_calls(values: &Values, source_version: i32, dice: &mut StdRng) -> Query {
    let is_keyed = dice.random_ratio(1, 2);
    let mut generator = Generator { is_keyed, calls_routines: true, ..Generator::new(values, source_version, dice) };
    let subqueries = generator.pick(&[0, 0, 1]);
    generator.select(&Scope { subqueries, ..Scope::default() }, None).into_query()
}

impl Generator<'_> {
    pub(super) fn call(&mut self, family: &'static Family, scope: &Scope, depth: u32) -> Expr {
        let value = format!("({{{}}})::{}", family.name, family.ty);
        let arguments = self.pick(&["_", "_, _", "_, _", "b => _, a => _"]).replace('_', &value);
        Expr::exact(self.form(&format!("drawn_{}({arguments})", family.name), scope, depth), family)
    }

    fn routine(&mut self, family: &'static Family) -> String {
        let (ty, default) = (&family.ty, self.literal(family).sql);
        let head = format!("CREATE OR REPLACE FUNCTION drawn_{}(a {ty}, b {ty} = {default}) RETURNS {ty}", family.name);
        let columns = ["a", "$2"].map(|name| Expr::exact(name.into(), family)).into();
        let scope = Scope { columns, ..Scope::default() };
        let [first, second] =
            [(); 2].map(|()| format!("({})::{ty}", self.form(&format!("{{{}}}", family.name), &scope, 2)));
        let condition = self.form("{bool}", &scope, 2);
        let body = match self.dice.random_range(0..5) {
            0 => format!("LANGUAGE sql RETURN {first}"),
            1 => format!("LANGUAGE sql AS $body$ SELECT CASE WHEN {condition} THEN {first} ELSE {second} END $body$"),
            2 => format!("LANGUAGE sql BEGIN ATOMIC SELECT {first} WHERE ({condition}) IS NOT TRUE; END"),
            3 => format!(
                "LANGUAGE plpgsql AS $body$ BEGIN IF ({condition}) THEN RETURN {first}; END IF; RETURN {second}; END $body$"
            ),
            _ => format!(
                "LANGUAGE plpgsql AS $body$ DECLARE c {ty} := {first}; BEGIN b := a; a := c; RETURN {second}; END $body$"
            ),
        };
        let manner = self.expand("«|STABLE» «||STRICT» «|||SECURITY DEFINER|SET search_path = public»");
        // The source may reject what has been drawn, as it does some queries.
        format!(
            "DO $do$ BEGIN EXECUTE $sql$ {head} {manner} {body} $sql$;
             EXCEPTION WHEN OTHERS THEN EXECUTE $sql$ {} LANGUAGE sql RETURN a $sql$; END $do$;",
            head.replace(&format!("= {default})"), "= NULL)")
        )
    }
}
