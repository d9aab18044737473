//! The syntax of `array_has`, `array_has_any` and `array_has_all`.

use sqlparser::ast::{Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments};
use stagedex_core::{Error, Result};

/// Each value of `array_has_all` is a test of its own.
const MAX_REQUIRED_VALUE_COUNT: usize = 1024;

pub(super) struct ArrayFunction<'a> {
    pub column: &'a Expr,
    pub values: &'a [Expr],
    pub takes_one_value: bool,
    pub needs_all_values: bool,
}

impl<'a> ArrayFunction<'a> {
    pub fn parse(function: &'a Function) -> Result<Self> {
        let name = function.name.to_string().to_lowercase();
        let (takes_one_value, needs_all_values) = (name == "array_has", name == "array_has_all");
        if !takes_one_value && !needs_all_values && name != "array_has_any" {
            return Err(Error::invalid_input(format!(
                "function {name} is not supported; the functions are array_has, array_has_any, \
                 array_has_all and text_match"
            )));
        }
        let (column, values) = match find_arguments(function) {
            Some((column, value)) if takes_one_value => (column, std::slice::from_ref(value)),
            Some((column, Expr::Array(array))) => (column, &array.elem[..]),
            _ => {
                let example = if takes_one_value { "'a'" } else { "['a', 'b']" };
                return Err(Error::invalid_input(format!(
                    "expected a call such as {name}(column, {example}), found {function}"
                )));
            }
        };
        if needs_all_values && values.len() > MAX_REQUIRED_VALUE_COUNT {
            return Err(Error::invalid_input(format!(
                "{name} has {} values; the limit is {MAX_REQUIRED_VALUE_COUNT}",
                values.len()
            )));
        }
        Ok(Self {
            column,
            values,
            takes_one_value,
            needs_all_values,
        })
    }
}

/// Returns the arguments of a call that has exactly two, and no clause such as `DISTINCT` or `OVER`.
pub(super) fn find_arguments(function: &Function) -> Option<(&Expr, &Expr)> {
    let FunctionArguments::List(list) = &function.args else {
        return None;
    };
    let [
        FunctionArg::Unnamed(FunctionArgExpr::Expr(first)),
        FunctionArg::Unnamed(FunctionArgExpr::Expr(second)),
    ] = &list.args[..]
    else {
        return None;
    };
    let is_plain = function.to_string() == format!("{}({first}, {second})", function.name);
    is_plain.then_some((first, second))
}
