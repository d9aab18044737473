//! Converts a SQL syntax tree to a [`Predicate`].

use std::cmp::Ordering::{self, Equal, Greater, Less};

use arrow_schema::{DataType, TimeUnit};
use sqlparser::ast::{BinaryOperator, Expr, Function, InTarget, UnaryOperator};
use stagedex_core::{Error, Result, Schema};
use stagedex_index::get_arrow_type;

use super::array_function::ArrayFunction;
use super::column_operand::{ColumnOperand, FALSE};
use super::literal::{EqualRange, Literal, parse_number};
use super::simplify::combine;
use super::text_match::{MAX_TEXT_MATCH_COUNT, TextMatch};
use super::tokens::is_empty_list;
use super::{ColumnOrder, Filter, Pattern, Predicate, Test};
use crate::value::{ValueSet, find_element_type};

pub(super) fn convert_filter(expression: &Expr, schema: &Schema) -> Result<Filter> {
    let mut converter = Converter {
        schema,
        filter: Filter::default(),
    };
    converter.filter.root = converter.convert(expression, false)?;
    Ok(converter.filter)
}

struct Converter<'a> {
    schema: &'a Schema,
    filter: Filter,
}

impl Converter<'_> {
    /// Returns the predicate that is true where `expression` is true or, if `is_negated`, false.
    fn convert(&mut self, expression: &Expr, is_negated: bool) -> Result<Predicate> {
        match expression {
            Expr::Nested(inner) => self.convert(inner, is_negated),
            Expr::UnaryOp {
                op: UnaryOperator::Not,
                expr,
            } => self.convert(expr, !is_negated),
            Expr::BinaryOp {
                op: op @ (BinaryOperator::And | BinaryOperator::Or),
                ..
            } => {
                let operands = flatten_chain(expression, op).into_iter();
                let operands = operands.map(|operand| self.convert(operand, is_negated));
                let is_conjunction = (*op == BinaryOperator::And) != is_negated;
                Ok(combine(is_conjunction, operands.collect::<Result<_>>()?))
            }
            Expr::BinaryOp { left, op, right } => {
                self.convert_comparison(left, get_orderings(op, is_negated)?, right, is_negated)
            }
            Expr::Between {
                expr,
                negated,
                low,
                high,
            } => {
                let is_negated = is_negated != *negated;
                let bounds = [(BinaryOperator::GtEq, low), (BinaryOperator::LtEq, high)];
                let operands = bounds.iter().map(|(operator, bound)| {
                    self.convert_comparison(
                        expr,
                        get_orderings(operator, is_negated)?,
                        bound,
                        is_negated,
                    )
                });
                Ok(combine(!is_negated, operands.collect::<Result<_>>()?))
            }
            Expr::In {
                expr,
                target: InTarget::List(list),
                negated,
                global: false,
            } => self.convert_list(expr, list, is_negated != *negated),
            Expr::IsNull(operand) => self.convert_null_test(operand, is_negated),
            Expr::IsNotNull(operand) => self.convert_null_test(operand, !is_negated),
            Expr::IsTrue(operand) => self.convert_truth_test(operand, true, is_negated),
            Expr::IsNotTrue(operand) => self.convert_truth_test(operand, true, !is_negated),
            Expr::IsFalse(operand) => self.convert_truth_test(operand, false, is_negated),
            Expr::IsNotFalse(operand) => self.convert_truth_test(operand, false, !is_negated),
            Expr::Like {
                negated,
                any: false,
                expr,
                pattern,
                escape_char: None,
            }
            | Expr::ILike {
                negated,
                any: false,
                expr,
                pattern,
                escape_char: None,
            } => {
                let ignores_case = matches!(expression, Expr::ILike { .. });
                self.convert_like(expr, pattern, ignores_case, is_negated != *negated)
            }
            Expr::Function(function)
                if function.name.to_string().eq_ignore_ascii_case("text_match") =>
            {
                self.convert_text_match(function, is_negated)
            }
            Expr::Function(function) => self.convert_function(function, is_negated),
            Expr::Identifier(_) => {
                let column = self.resolve_column(expression)?;
                column.compare_to(&Literal::Boolean(!is_negated), &[Equal], false)
            }
            _ => match Literal::from_expression(expression) {
                Ok(Literal::Boolean(value)) => Ok(combine(value != is_negated, Vec::new())),
                Ok(Literal::Null) => Ok(FALSE),
                _ => Err(Error::invalid_input(format!(
                    "{expression} is not a supported condition"
                ))),
            },
        }
    }

    /// `orderings` are already negated if `is_negated`.
    fn convert_comparison(
        &mut self,
        left: &Expr,
        orderings: Vec<Ordering>,
        right: &Expr,
        is_negated: bool,
    ) -> Result<Predicate> {
        match (get_column_name(left), get_column_name(right)) {
            (Some(_), Some(_)) => {
                let (left, right) = (self.resolve_column(left)?, self.resolve_column(right)?);
                let Some(order) = ColumnOrder::new(&left, &right) else {
                    // Such a column has no value in the type of the other.
                    if left.takes_any_type || right.takes_any_type {
                        return Ok(FALSE);
                    }
                    return Err(Error::invalid_input(format!(
                        "columns {:?} ({}) and {:?} ({}) cannot be compared",
                        left.name, left.data_type, right.name, right.data_type
                    )));
                };
                ColumnOrder::check_zones(&left, &right)?;
                let columns = [left.index, right.index];
                let results = [Less, Equal, Greater].map(|ordering| orderings.contains(&ordering));
                Ok(Predicate::Compare {
                    columns,
                    results,
                    order,
                })
            }
            (Some(_), None) => {
                let column = self.resolve_column(left)?;
                column.compare_to(&Literal::from_expression(right)?, &orderings, is_negated)
            }
            (None, Some(_)) => {
                let reversed = orderings.into_iter().map(Ordering::reverse).collect();
                self.convert_comparison(right, reversed, left, is_negated)
            }
            (None, None) => compare_literals(left, &orderings, right),
        }
    }

    fn convert_list(
        &mut self,
        operand: &Expr,
        list: &[Expr],
        is_negated: bool,
    ) -> Result<Predicate> {
        let column = self.resolve_column(operand)?;
        if is_empty_list(list) {
            return Ok(combine(is_negated, Vec::new()));
        }
        let literals: Vec<_> = list
            .iter()
            .map(Literal::from_expression)
            .collect::<Result<_>>()?;
        let predicate = column.create_predicate(&literals, |ranges| {
            ValueSet::from_ranges(ranges).complement_if(is_negated)
        })?;
        let is_unknown = is_negated && literals.contains(&Literal::Null);
        Ok(if is_unknown { FALSE } else { predicate })
    }

    /// A null list gives null. A null element, in the list or among the values, equals nothing.
    fn convert_function(&mut self, function: &Function, is_negated: bool) -> Result<Predicate> {
        let call = ArrayFunction::parse(function)?;
        let mut column = self.resolve_column(call.column)?;
        column.data_type = find_element_type(&column.data_type).ok_or_else(|| {
            Error::invalid_input(format!(
                "{} needs a list of numbers, times, booleans or text, found column {:?} ({})",
                function.name, column.name, column.data_type
            ))
        })?;
        let convert = |item| column.find_equal_range(&Literal::from_expression(item)?);
        let ranges: Vec<_> = call.values.iter().map(convert).collect::<Result<_>>()?;
        let create_test = |ranges: &[Option<EqualRange>]| {
            let values = ValueSet::from_ranges(ranges.iter().flatten().cloned().collect());
            Predicate::Column(column.index, Test::HasAny { values, is_negated })
        };
        Ok(match &ranges[..] {
            [None] if call.takes_one_value => FALSE,
            _ if !call.needs_all_values => create_test(&ranges),
            [] if is_negated => FALSE,
            [] => Predicate::Column(column.index, Test::IsNotNull),
            _ => combine(!is_negated, ranges.chunks(1).map(create_test).collect()),
        })
    }

    fn convert_text_match(&mut self, function: &Function, is_negated: bool) -> Result<Predicate> {
        let index = self.filter.text_matches.len();
        if index == MAX_TEXT_MATCH_COUNT {
            return Err(Error::invalid_input(format!(
                "it has more than {MAX_TEXT_MATCH_COUNT} calls of text_match"
            )));
        }
        self.filter
            .text_matches
            .push(TextMatch::parse(function, is_negated)?);
        Ok(Predicate::TextMatch(index))
    }

    fn convert_null_test(&mut self, operand: &Expr, is_negated: bool) -> Result<Predicate> {
        let test = [Test::IsNull, Test::IsNotNull][usize::from(is_negated)].clone();
        Ok(Predicate::Column(self.resolve_column(operand)?.index, test))
    }

    fn convert_truth_test(
        &mut self,
        operand: &Expr,
        value: bool,
        is_negated: bool,
    ) -> Result<Predicate> {
        let column = self.resolve_column(operand)?;
        let mut operands =
            vec![column.compare_to(&Literal::Boolean(value != is_negated), &[Equal], false)?];
        operands.extend(is_negated.then_some(Predicate::Column(column.index, Test::IsNull)));
        Ok(combine(false, operands))
    }

    fn convert_like(
        &mut self,
        operand: &Expr,
        pattern: &Expr,
        ignores_case: bool,
        is_negated: bool,
    ) -> Result<Predicate> {
        let column = self.resolve_column(operand)?;
        match (&column.data_type, Literal::from_expression(pattern)?) {
            (_, Literal::Null) => Ok(FALSE),
            (DataType::Utf8View, Literal::Text(text)) => {
                let pattern = Pattern::new(text, ignores_case, is_negated)?;
                Ok(Predicate::Column(column.index, pattern.into_test()))
            }
            (data_type, _) => Err(Error::invalid_input(format!(
                "LIKE needs a text column and a text pattern, found column {:?} ({data_type}) \
                 and pattern {pattern}",
                column.name
            ))),
        }
    }

    fn resolve_column(&mut self, expression: &Expr) -> Result<ColumnOperand> {
        let name = get_column_name(expression).ok_or_else(|| {
            Error::invalid_input(format!("expected a column name, found {expression}"))
        })?;
        let (_, column) = self.schema.find_column(name)?;
        let index = self.filter.add_column(name);
        Ok(ColumnOperand {
            index,
            name: name.into(),
            data_type: get_arrow_type(&column.column_type)?,
            is_date_text: column.is_untyped() && column.widening_limits.has_date_text,
            is_untyped: column.is_untyped(),
            takes_any_type: column.takes_any_type(),
            is_key: name == self.schema.key,
        })
    }
}

fn get_column_name(expression: &Expr) -> Option<&str> {
    match expression {
        Expr::Nested(inner) => get_column_name(inner),
        Expr::Identifier(identifier) => Some(&identifier.value),
        _ => None,
    }
}

/// Folds conditions such as `1 = 1`, with which programs start a generated filter.
fn compare_literals(left: &Expr, orderings: &[Ordering], right: &Expr) -> Result<Predicate> {
    let literals = (
        Literal::from_expression(left)?,
        Literal::from_expression(right)?,
    );
    if let (Literal::Number(left), Literal::Number(right)) = &literals {
        let ordering = parse_number(left)?.cmp(&parse_number(right)?);
        return Ok(combine(orderings.contains(&ordering), Vec::new()));
    }
    let data_type = match literals.0 {
        Literal::Null => return Ok(FALSE),
        Literal::Boolean(_) => DataType::Boolean,
        Literal::Number(_) => DataType::Float64,
        Literal::Text(_) if !matches!(literals.1, Literal::Instant(_)) => DataType::Utf8View,
        Literal::Text(_) | Literal::Instant(_) => DataType::Timestamp(TimeUnit::Nanosecond, None),
    };
    let left = literals.0.find_equal_range(&data_type)?;
    let operands = left.zip(literals.1.find_equal_range(&data_type)?);
    let is_true = operands.is_some_and(|(left, right)| orderings.contains(&left.cmp(&right)));
    Ok(combine(is_true, Vec::new()))
}

/// Returns the operands of a left-deep chain of `operator`, without recursion.
fn flatten_chain<'a>(mut expression: &'a Expr, operator: &BinaryOperator) -> Vec<&'a Expr> {
    let mut operands = Vec::new();
    while let Expr::BinaryOp { left, op, right } = expression
        && op == operator
    {
        operands.push(&**right);
        expression = left;
    }
    operands.push(expression);
    operands.reverse();
    operands
}

fn get_orderings(operator: &BinaryOperator, is_negated: bool) -> Result<Vec<Ordering>> {
    let accepted: &[Ordering] = match operator {
        BinaryOperator::Eq => &[Equal],
        BinaryOperator::NotEq => &[Less, Greater],
        BinaryOperator::Lt => &[Less],
        BinaryOperator::LtEq => &[Less, Equal],
        BinaryOperator::Gt => &[Greater],
        BinaryOperator::GtEq => &[Equal, Greater],
        _ => {
            let message = format!("operator {operator} is not supported");
            return Err(Error::invalid_input(message));
        }
    };
    let is_kept = |ordering: &Ordering| accepted.contains(ordering) != is_negated;
    Ok([Less, Equal, Greater].into_iter().filter(is_kept).collect())
}
