//! The columns that a task may read.

use stagedex_scalar::Filter;

use crate::ShardTask;
use crate::boost::Signal;
use crate::task::Operation;

impl ShardTask {
    /// The result omits the columns that an earlier task of the same query has listed. It may have repeats.
    pub fn list_columns(&self) -> Vec<&str> {
        let plan = match &self.operation {
            Operation::Search(plan) => plan,
            Operation::ReadValues { column, .. } => return vec![column],
            _ => return Vec::new(),
        };
        let (source, projection) = (&plan.source, &plan.fetch.projection);
        let highlighted = projection.highlights.iter().flat_map(|it| &it.columns);
        let searched = source.vector.iter().map(|it| &it.column);
        let names = projection.columns.iter().chain(highlighted).chain(searched);
        let mut columns = Vec::from_iter(names.map(String::as_str));
        columns.extend(source.filter.iter().flat_map(Filter::columns));
        columns.extend(source.collected_filter.iter().flat_map(Filter::columns));
        columns.extend(plan.collectors.iterate_columns());
        for boost in &source.boosts {
            match &boost.signal {
                Signal::Column(signal) => columns.push(&signal.name),
                Signal::Filter(filter, _) => columns.extend(filter.columns()),
            }
        }
        columns
    }
}
