//! What `troth demo --app` serves: the app's files, its network, and the levers that only a demo has.

use crate::{
    harness::Site,
    sandbox::{Run, read_until},
};
use reqwest::{Client, Method, RequestBuilder, Response};
use serde_json::{Value, json};
use std::{fs, net::TcpListener, time::Duration};
use troth_client::{LightClient, Limits, Outcome, Servers};
use troth_lab::openhand;
use troth_model::{Datum, Ending, Network, SecretKey, Signature};

struct Browser {
    http: Client,
    origin: String,
}

impl Browser {
    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}/{path}", self.origin))
    }

    async fn get(&self, path: &str, headers: &[(&str, &str)]) -> Response {
        let request = headers
            .iter()
            .fold(self.request(Method::GET, path), |request, (name, value)| request.header(*name, *value));
        request.send().await.unwrap()
    }

    async fn send(&self, method: Method, path: &str, body: Value) -> (u16, Value) {
        let response =
            self.request(method, path).header("origin", &self.origin).body(body.to_string()).send().await.unwrap();
        (response.status().as_u16(), json_of(response).await)
    }

    async fn grant(&self, key: impl ToString, proof: Signature) -> (u16, Value) {
        self.send(Method::POST, "demo/grant", json!({ "key": key.to_string(), "proof": proof.to_string() })).await
    }
}

async fn json_of(response: Response) -> Value {
    serde_json::from_slice(&response.bytes().await.unwrap()).unwrap()
}

/// One test, since a demo takes a while to start.
#[tokio::test]
async fn the_demo_serves_the_app_and_its_levers() {
    let site = Site::new();
    fs::create_dir_all(site.path("app/assets")).unwrap();
    for name in
        ["app/index.html", "app/app.webmanifest", "app/assets/client-1f.wasm", "app/assets/client-1f.wasm.br", "secret"]
    {
        site.write(name, name.repeat(100));
    }
    let mut demo = Run::start(&format!("demo --app {} --app-port 0", site.path("app").display()));
    let output = read_until("Ctrl-C", &mut demo.process.stdout);
    let output = output.unwrap_or_else(|output| panic!("{output}\n{}", demo.complaint()));
    let (before_story, after) = output.split_once("1. A charity signs").unwrap();
    let link = before_story.split_whitespace().find(|word| word.starts_with("http://127.0.0.1:")).unwrap();
    assert!(after.contains(link), "{after}");

    let (origin, id) = link.split_once("/#/?network=").unwrap();
    let browser = Browser { http: Client::builder().no_proxy().build().unwrap(), origin: origin.into() };
    let network: Network = serde_json::from_value(json_of(browser.get("network.json", &[]).await).await).unwrap();
    assert_eq!(network.id.to_string(), id);
    let patience = Duration::from_secs(55);
    let light_client = || {
        LightClient::new(&Servers::new(&network).unwrap(), Limits { timeout: patience, patience, ..Limits::default() })
    };

    files_have_their_types_and_are_compressed_and_kept(&browser).await;
    other_origins_are_refused(&browser).await;
    each_lie_is_caught_at_once(&browser, light_client).await;
    a_granted_key_can_pay(&browser, &light_client()).await;
    the_ledger_has_names_and_reaches_today(&light_client()).await;
    assert!(demo.interrupt(&demo.server_pids()).success());
}

async fn files_have_their_types_and_are_compressed_and_kept(browser: &Browser) {
    for (path, kind, keeping) in [
        ("", "text/html", "no-cache"),
        ("app.webmanifest", "application/manifest+json", "no-cache"),
        ("network.json", "application/json", "no-cache"),
        ("assets/client-1f.wasm", "application/wasm", "public, max-age=31536000, immutable"),
    ] {
        for encoding in ["br", "gzip"] {
            let response = browser.get(path, &[("accept-encoding", encoding)]).await;
            let said = ["content-type", "cache-control", "content-encoding"].map(|name| &response.headers()[name]);
            assert_eq!(said, [kind, keeping, encoding], "{path}");
        }
    }
    let packed = browser.get("assets/client-1f.wasm", &[("accept-encoding", "gzip, br")]).await;
    assert!(packed.text().await.unwrap().ends_with(".br"), "what the build compressed is sent as it is");
    let page = browser.get("", &[]).await;
    assert_eq!(browser.get("", &[("if-none-match", page.headers()["etag"].to_str().unwrap())]).await.status(), 304);
    for path in ["assets/absent.js", "..%2fsecret"] {
        let response = browser.get(path, &[]).await;
        assert!(response.status() == 404 && response.headers()["cache-control"] == "no-cache", "{response:?}");
    }
}

async fn other_origins_are_refused(browser: &Browser) {
    let key = SecretKey::from_seed([9; 32]).public();
    for (method, path, body) in
        [(Method::PUT, "demo/liar", json!({ "lie": "omitting" })), (Method::POST, "demo/grant", json!({ "key": key }))]
    {
        let request = |origin| browser.request(method.clone(), path).body(body.to_string()).header("origin", origin);
        let rebound = request("http://other.example").header("host", "other.example");
        for request in [request("http://other.example"), request("http://127.0.0.1:1"), request("null"), rebound] {
            assert_eq!(request.send().await.unwrap().status(), 403);
        }
    }
}

async fn each_lie_is_caught_at_once(browser: &Browser, light_client: impl Fn() -> LightClient) {
    let mut liar = json_of(browser.get("demo/liar", &[]).await).await;
    assert_eq!(liar, json!({ "server": 3, "lie": null, "lies": ["omitting", "altering", "another"] }));
    for wrong in [json!({ "lie": "silent" }), json!({}), json!("omitting")] {
        assert_eq!(browser.send(Method::PUT, "demo/liar", wrong).await.0, 400);
    }
    for lie in liar["lies"].as_array().unwrap().clone().into_iter().chain([Value::Null]) {
        liar["lie"] = lie.clone();
        assert_eq!(browser.send(Method::PUT, "demo/liar", json!({ "lie": lie })).await, (200, liar.clone()));
        let light_client = light_client();
        light_client.prefer(3);
        let answer = openhand::ask(&light_client, "SELECT * FROM entries WHERE fund = 7 ORDER BY at DESC LIMIT 20")
            .await
            .unwrap();
        let caught = answer.warrant.failures.iter().any(|failure| failure.server == 3 && failure.fault.is_lie());
        assert_eq!((caught, answer.rows.len()), (!lie.is_null(), 20), "{lie}");
    }
}

async fn a_granted_key_can_pay(browser: &Browser, light_client: &LightClient) {
    let key = SecretKey::from_seed([1; 32]);
    let proof = key.prove_possession(light_client.network(), 7);
    for _ in 0..2 {
        assert_eq!(browser.grant(key.public(), proof).await, (200, json!({ "charity": 7 })));
    }
    let payment = "INSERT INTO entries VALUES (900000307, 7, 7, 'payment', 500, now())";
    let outcome = openhand::write(light_client, &key, payment).await.unwrap();
    assert!(
        matches!(&outcome, Outcome::Included { receipt, .. } if receipt.ending == Ending::Committed),
        "{outcome:?}"
    );

    let anothers = openhand::ask(light_client, "SELECT key FROM troth_keys WHERE member = 8").await.unwrap();
    let Datum::Bytes(anothers) = &anothers.rows[0][0] else { panic!("{:?}", anothers.rows) };
    for (key, status, words) in
        [(hex::encode(anothers), 409, "proof"), ("00".repeat(32), 409, "sound"), ("x' TO 'y".into(), 400, "")]
    {
        let (said, problem) = browser.grant(key, proof).await;
        assert!(said == status && problem["detail"].as_str().unwrap().contains(words), "{problem}");
    }
}

async fn the_ledger_has_names_and_reaches_today(light_client: &LightClient) {
    let fund = openhand::ask(light_client, "SELECT name FROM funds WHERE id = 7").await.unwrap();
    assert_eq!(fund.rows, [[Datum::Text("Flood Relief".into())]]);
    let founded = openhand::ask(light_client, "SELECT max(at) FROM entries WHERE id < 15600000").await.unwrap();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    assert!(matches!(founded.rows[0][0], Datum::Time(at) if (now - 3600..=now).contains(&at)), "{:?}", founded.rows);
}

#[test]
fn a_missing_app_or_a_taken_port_is_named_before_any_server_starts() {
    let site = Site::new();
    site.run(&["demo", "--app", "absent"]).expect_complaint(&["absent has no index.html", "scripts/build-app"]);
    site.write("index.html", "");
    let squatter = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = squatter.local_addr().unwrap().port().to_string();
    site.run(&["demo", "--app", ".", "--app-port", &port]).expect_complaint(&[&port, "in use"]);
}
