-- The schema of a network that was founded under rules 1 without --schema. `cluster check` and `cluster join` make its
-- catalogue again from this file, so never change it.

CREATE TABLE funds (
    id      BIGINT PRIMARY KEY,
    charity BIGINT NOT NULL,
    name    TEXT   NOT NULL DEFAULT '',
    budget  BIGINT NOT NULL DEFAULT 0 CHECK (budget >= 0),
    OWNED BY (charity)
);

CREATE TYPE entry_kind AS ENUM ('donation', 'payment');

CREATE TABLE entries (
    id       BIGINT      PRIMARY KEY,
    charity  BIGINT      NOT NULL,
    fund     BIGINT      NOT NULL,
    kind     entry_kind  NOT NULL,
    amount   BIGINT      NOT NULL,
    at       TIMESTAMPTZ NOT NULL,
    party    BIGINT      NOT NULL DEFAULT 0,
    category BIGINT      NOT NULL DEFAULT 0,
    country  BIGINT      NOT NULL DEFAULT 0,
    memo     TEXT        NOT NULL DEFAULT '',
    OWNED BY (charity),
    FOREIGN KEY (fund, charity) REFERENCES funds (id, charity)
);

CREATE INDEX entries_audit ON entries (fund, kind, month(at), interleave(magnitude(amount), at)) INCLUDE (charity, category);

CREATE INDEX entries_by_party ON entries (party, at) INCLUDE (amount);

CREATE INDEX funds_by_charity ON funds (charity);
