-- Openhand: relief charities record what their funds receive and pay, and donors audit it.
-- A charity is a member of the network. OWNED BY lets it write only the rows that hold its own number.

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
    amount   BIGINT      NOT NULL,           -- cents; a reversal is negative
    at       TIMESTAMPTZ NOT NULL,
    party    BIGINT      NOT NULL DEFAULT 0, -- a donor's pseudonym or a payee; 0 if unknown
    category BIGINT      NOT NULL DEFAULT 0,
    country  BIGINT      NOT NULL DEFAULT 0,
    memo     TEXT        NOT NULL DEFAULT '',
    OWNED BY (charity),
    -- The fund must exist and have the same owner, so a charity writes only into its own funds.
    FOREIGN KEY (fund, charity) REFERENCES funds (id, charity)
);

-- "Every payment over 1,000 from fund 7 last March". A fund, a month and a round amount each fall on the edge of
-- a subtree, so the proof is little more than the rows. See journal/index.md.
-- A fund has one charity and often few categories, so their summaries rule out most subtrees. For countries, see
-- countries.sql.
CREATE INDEX entries_audit ON entries (fund, kind, month(at), interleave(magnitude(amount), at)) INCLUDE (charity, category);

-- "My gifts, newest first", and their total.
CREATE INDEX entries_by_party ON entries (party, at) INCLUDE (amount);

-- The phone app's list of funds, by charity.
CREATE INDEX funds_by_charity ON funds (charity);
