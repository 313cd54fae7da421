//! The words that phones and servers share.
