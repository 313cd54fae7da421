//! A TCP link that can be cut, or led somewhere else.

use std::{
    future, io,
    net::{Ipv4Addr, SocketAddr},
};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinHandle,
};

/// It listens on loopback until it is dropped.
pub struct Relay {
    address: SocketAddr,
    target: watch::Sender<Option<String>>,
    listening: JoinHandle<()>,
}

impl Relay {
    pub async fn start(target: &str) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (address, target) = (listener.local_addr()?, watch::Sender::new(Some(target.into())));
        let targets = target.subscribe();
        let listening = tokio::spawn(async move {
            loop {
                if let Ok((caller, _)) = listener.accept().await {
                    tokio::spawn(carry(caller, targets.clone()));
                }
            }
        });
        Ok(Self { address, target, listening })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// A change ends every open connection. With no target, new ones are taken and hear nothing.
    pub fn lead_to(&self, target: Option<&str>) {
        self.target.send_if_modified(|now| std::mem::replace(now, target.map(String::from)).as_deref() != target);
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.listening.abort();
    }
}

async fn carry(mut caller: TcpStream, mut targets: watch::Receiver<Option<String>>) {
    let target = targets.borrow_and_update().clone();
    let carrying = async {
        let Some(target) = target else { return future::pending().await };
        let mut callee = TcpStream::connect(target).await?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        copy_bidirectional(&mut caller, &mut callee).await
    };
    tokio::select! {
        _ = carrying => {}
        _ = targets.changed() => {}
    }
}
