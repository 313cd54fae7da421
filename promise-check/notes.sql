-- A table beside Openhand's, for the scenarios that judge their own rows. Each of its three indexes holds whole rows.
CREATE TABLE notes (
    id       BIGINT      PRIMARY KEY,
    category BIGINT      NOT NULL DEFAULT 0,
    amount   BIGINT      NOT NULL DEFAULT 0 CHECK (amount >= 0),
    at       TIMESTAMPTZ NOT NULL DEFAULT '2026-01-01',
    party    BIGINT      NOT NULL DEFAULT 0,
    memo     TEXT        NOT NULL DEFAULT ''
);

CREATE INDEX notes_by_time ON notes (at) INCLUDE (category);
CREATE INDEX notes_by_party ON notes (party);
