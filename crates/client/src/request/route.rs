//! What a request for one page of an answer asks of each server, and in which order.

use troth_model::Reply;

/// A page then takes 32 to 64 KiB, which is one or two seconds at 256 kbit/s.
pub(crate) const SMALL_PAGE_HALVINGS: u8 = 5;

#[derive(Debug)]
pub(crate) struct Route<Q> {
    /// Asked in place of the request's question.
    pub question: Option<Q>,
    pub turn: Turn,
    /// Whether it may be probed for a small answer while another server's long reply is arriving.
    pub may_probe: bool,
    pub sent_last_page: bool,
    /// See [`troth_model::Request::page_halvings`].
    pub page_halvings: u8,
}

impl<Q> Route<Q> {
    pub fn ask_for_small_pages(&mut self) {
        self.page_halvings = self.page_halvings.max(SMALL_PAGE_HALVINGS);
    }
}

/// A reply is cut off after `bytes_max`. Among servers with the same turn, [`crate::selector`] decides.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Turn {
    First {
        bytes_max: usize,
    },
    Next {
        bytes_max: usize,
    },
    /// It has had its share. It gets no hedge, or a quick liar could win every page from a slower honest server.
    LastResort {
        bytes_max: usize,
    },
    Never,
}

impl Turn {
    /// That of every server in a request that has no routes.
    pub const USUAL: Self = Self::First { bytes_max: Reply::BYTES_MAX };

    /// Lower ranks are asked first. `None` if the server may not get this call.
    pub fn rank(self, is_hedge: bool) -> Option<u32> {
        match self {
            Self::First { .. } => Some(0),
            Self::Next { .. } => Some(1),
            Self::LastResort { .. } if !is_hedge => Some(2),
            Self::LastResort { .. } | Self::Never => None,
        }
    }

    pub fn bytes_max(self) -> usize {
        match self {
            Self::First { bytes_max } | Self::Next { bytes_max } | Self::LastResort { bytes_max } => bytes_max,
            Self::Never => 0,
        }
    }
}
