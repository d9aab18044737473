#[path = "../common/mod.rs"]
mod common;

mod brute_force;
mod collectors;
mod differential;
mod filters;
mod fixture;
mod ordering;
mod pages;
mod relevance;
mod requests;
mod resources;
mod results;
mod routing;
mod text_scoring;
mod text_sources;
mod vector_copies;
mod vector_fixture;
mod vector_recall;
mod zero_vector;
