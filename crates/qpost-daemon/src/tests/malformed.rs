//! Mutated paths, queries and bodies for the local API.

use qpost_runtime::Rng;
use qpost_simulation::mutate_bytes;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

/// Each `#` is replaced by one of `ARGUMENTS`.
const GET_ROUTES: [&str; 7] = [
    "inbox?start_index=#",
    "outbox/#",
    "conversations/0/messages?end_position=#&limit=#",
    "contacts?query=#&limit=#",
    "contacts/by-name?name=#",
    "contacts/by-id?ids=#,#",
    "contacts/#",
];
const POST_ROUTES: [(&str, &str); 4] = [
    ("outbox", r#"{"to":"client0","text":"text"}"#),
    ("conversations/#/messages", r#"{"text":"text"}"#),
    ("conversations/0/read", r#"{"end_position":#}"#),
    ("contacts/#/approval", r#"{"fingerprint":"00"}"#),
];
const ARGUMENTS: [&str; 9] =
    ["0", "1", "-1", "4294967295", "18446744073709551615", "18446744073709551616", "%ff", "%00", "%22text%22"];

fn fill_template(rng: &mut Rng, template: &str) -> String {
    let fill_part = |part: &str| part.replace('#', ARGUMENTS.choose(rng).unwrap());
    template.split_inclusive('#').map(fill_part).collect()
}

#[test]
fn mutated_requests_cause_no_server_error() {
    let directory = create_directory();
    let (stop, daemon) = start_daemon(directory.path());
    let client = LocalClient::new(directory.path());
    wait_until_running(&client);
    let ApiEndpoint { address, token } =
        serde_json::from_reader(File::open(directory.path().join(API_FILE)).unwrap()).unwrap();
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
    let (authorization, mut rng, mut status_codes) =
        (format!("Bearer {token}"), Rng::seed_from_u64(1), BTreeSet::new());
    for _ in 0..200 {
        let (route, body) = POST_ROUTES.choose(&mut rng).unwrap();
        let mut body = fill_template(&mut rng, body).into_bytes();
        if rng.random() {
            mutate_bytes(&mut rng, &mut body);
        }
        let routes = [*route, *GET_ROUTES.choose(&mut rng).unwrap()];
        let [post_url, get_url] = routes.map(|route| format!("http://{address}/v1/{}", fill_template(&mut rng, route)));
        let post = agent.post(&post_url).header("Authorization", &authorization).content_type("application/json");
        let responses = [post.send(&body[..]), agent.get(&get_url).header("Authorization", &authorization).call()];
        for (url, response) in [post_url, get_url].into_iter().zip(responses) {
            let status_code = response.unwrap().status().as_u16();
            assert!(status_code < 500, "{url} returned {status_code}");
            status_codes.insert(status_code);
        }
    }
    assert!(status_codes.is_superset(&[200, 400, 404].into()), "status_codes is {status_codes:?}");
    drop(stop);
    daemon.join().unwrap().unwrap();
}
