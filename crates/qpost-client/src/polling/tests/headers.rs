use super::model::*;

#[test]
fn headers_are_the_same_when_idle_reading_flooded_and_overflowed() {
    let [idle, others @ ..] = [(0, 0), (30, 0), (30, 400), (5000, 5000)].map(|(mail_count, junk_count)| {
        let mut model = Model::start_online(1, ROWS_PER_ROUND, 1);
        (model.loss_probability, model.alteration_probability) = (0.2, 0.2);
        // The last case exceeds the limit of gaps, so its snapshot stops advancing.
        let run_session = |_| {
            model.publish_rounds(100, mail_count, junk_count);
            model.run_rounds(20)
        };
        Vec::from_iter((0..18).flat_map(run_session))
    });
    assert!(others.iter().all(|headers| *headers == idle));
}

#[test]
fn extended_windows_are_the_same_when_idle_reading_and_overflowed() {
    let [idle, others @ ..] = [0, 3, 600].map(|mail_count| {
        let mut model = Model::start_online(1, ROWS_PER_ROUND, 1);
        (model.outage_rounds, model.alteration_probability) = (model.inputs.round + 2..model.inputs.round + 6, 0.2);
        Vec::from_iter((0..30).flat_map(|index| model.run_round(if index < 8 { mail_count } else { 0 })))
    });
    assert!(idle[8..10].iter().any(|header| header.window.is_extended()));
    assert!(others.iter().all(|headers| *headers == idle));
}

#[test]
fn sweep_is_the_same_with_and_without_a_search() {
    let [idle, others @ ..] = [0, 520, 2000].map(|mail_count| {
        let mut model = Model::start_online(1, ROWS_PER_ROUND, 1);
        model.publish_rounds(600, mail_count, 0);
        model.run_rounds(2100)
    });
    assert!(idle[1800].window.is_long() && !idle[2099].window.is_long());
    assert!(others.iter().all(|headers| *headers == idle));
}
