//! Any bytes as an HTTP request, and as the names of protocols in a TLS hello, one to a line.

pub fn seeds() -> Vec<Vec<u8>> {
    crate::inputs([
        "POST /v1/query?hedge HTTP/1.1\r\nContent-Length: 2\r\nAuthorization: a\r\nExpect: 100-continue\r\n\r\nab",
        "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;a=b\r\nab\r\n0\r\nc: d\r\n\r\n",
        "GET http://a/v1/status HTTP/1.0\r\nConnection: TE, keep-alive\r\n\r\n",
        "http/1.1\ntroth-nonce/0123456789abcdef0123456789abcdef",
    ])
}

pub fn run(bytes: &[u8]) {
    troth_server::http_fuzzing::run(bytes);
    let names = || bytes.split(|&byte| byte == b'\n');
    if let Some(nonce) = troth_client::announced_nonce(names()) {
        assert!(names().any(|name| name == [&b"troth-nonce/"[..], &nonce.0].concat()));
    }
}
