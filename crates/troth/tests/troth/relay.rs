//! Something between a client and a server, which a test tells what to do with each request.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::Arc,
    thread,
};

pub struct Exchange {
    pub method: String,
    pub target: String,
    pub body: Vec<u8>,
}

#[derive(Clone)]
pub struct Response {
    /// The status line and the fields.
    pub head: String,
    pub body: Vec<u8>,
}

/// The URL of a server that answers with `respond`, or hangs up if that gives nothing.
pub fn relay(respond: impl Fn(Exchange) -> Option<Response> + Send + Sync + 'static) -> String {
    let (listener, respond) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(respond));
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let respond = respond.clone();
            thread::spawn(move || {
                let (head, body) = read(&socket).ok()?;
                let mut words = head.split(' ').map(String::from);
                let Response { head, body } = respond(Exchange { method: words.next()?, target: words.next()?, body })?;
                let keeping = head.lines().filter(|line| line.starts_with("cache-control"));
                write(&mut socket, &Vec::from_iter(head.lines().take(1).chain(keeping)).join("\r\n"), &body).ok()
            });
        }
    });
    url
}

/// The URL of a server that passes on only the requests for `path`. Unlike [`relay`], it keeps a validator's credential.
pub fn only_path(path: &'static str, upstream: String) -> String {
    only_paths([path], upstream)
}

pub fn only_paths<const N: usize>(paths: [&'static str; N], upstream: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let pass = move |mut socket: TcpStream| {
        let (head, body) = read(&socket).ok()?;
        let target = head.split(' ').nth(1)?;
        paths.iter().find(|&path| target.starts_with(path))?;
        let mut server = TcpStream::connect(upstream.trim_start_matches("http://")).ok()?;
        server.write_all(&[head.as_bytes(), &body].concat()).ok()?;
        let (head, body) = read(&server).ok()?;
        write(&mut socket, head.lines().next()?, &body).ok()
    };
    thread::spawn(move || listener.incoming().flatten().for_each(|socket| _ = pass(socket)));
    url
}

impl Exchange {
    pub fn get(target: &str) -> Self {
        Self { method: "GET".into(), target: target.into(), body: Vec::new() }
    }

    pub fn pass_to(&self, url: &str) -> Option<Response> {
        let mut socket = TcpStream::connect(url.trim_start_matches("http://")).ok()?;
        write(&mut socket, &format!("{} {} HTTP/1.1\r\nhost: troth", self.method, self.target), &self.body).ok()?;
        read(&socket).ok().map(|(head, body)| Response { head, body })
    }
}

fn write(socket: &mut TcpStream, start: &str, body: &[u8]) -> io::Result<()> {
    let head = format!("{start}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
    socket.write_all(&[head.as_bytes(), body].concat())
}

pub fn read(socket: &TcpStream) -> io::Result<(String, Vec<u8>)> {
    let (mut socket, mut head) = (BufReader::new(socket), String::new());
    while !head.ends_with("\r\n\r\n") {
        if socket.read_line(&mut head)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let length = head.lines().find_map(|line| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    socket.read_exact(&mut body)?;
    Ok((head, body))
}
