//! The restart of a stalled network.
//!
//! The organizer signs a [`SurveyRequest`] offline. An online machine runs [`survey_network`], the organizer signs a
//! [`RestartFile`] from the resulting [`Survey`], and the online machine submits that.

mod plan;
mod selection;
mod submit;
mod survey;
#[cfg(test)]
mod tests;

pub use self::plan::{RestartOptions, RestartPlan};
pub use self::selection::AbandonedLineage;
pub use self::submit::RestartFile;
pub(crate) use self::submit::submit_restart;
pub use self::survey::{Survey, SurveyRequest, survey_lineage, survey_network};
