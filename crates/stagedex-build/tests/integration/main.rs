//! The scheduler, in scripted scenarios and in a model check.

mod model_check;
mod scheduler;
