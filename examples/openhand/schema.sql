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
    at       TIMESTAMPTZ(0) NOT NULL,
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
-- A fund has one charity and often few categories, so their summaries rule out most subtrees.
CREATE INDEX entries_audit ON entries (fund, kind, month(at), interleave(magnitude(amount), at)) INCLUDE (charity, category);

-- "My gifts, newest first", and their total.
CREATE INDEX entries_by_party ON entries (party, at) INCLUDE (amount);

-- The indexes below are for a donor's own questions, such as those in audits.sql. Each summarises the charity, so that
-- one charity's rows cannot get in the way of a search for another's. more-indexes.sql has some that gain less.

-- Totals by day, week or month over all funds, and the newest entries. It grows at one edge, so it is cheap to write.
CREATE INDEX entries_by_day ON entries (kind, month(at), day(at), at) INCLUDE (amount, charity);

-- Payments are 15% of the rows, so each of these costs a write 15% of a whole index. A query can use them only if it
-- says kind = 'payment'.

-- A category, and any question of amount over all payments, since there are only twelve categories.
CREATE INDEX payments_by_category ON entries (category, month(at), interleave(magnitude(amount), at)) INCLUDE (charity)
    WHERE kind = 'payment';

-- A country, with or without a category.
CREATE INDEX payments_by_country ON entries (country, category, month(at), interleave(magnitude(amount), at)) INCLUDE (charity)
    WHERE kind = 'payment';

-- A charity, with or without a category.
CREATE INDEX payments_by_charity ON entries (charity, category, month(at), interleave(magnitude(amount), at))
    WHERE kind = 'payment';

-- A charity and a country together, and either of them over a few days.
CREATE INDEX payments_by_charity_and_country ON entries (charity, country, month(at), day(at), at) INCLUDE (amount)
    WHERE kind = 'payment';

-- A fund with a category or a country.
CREATE INDEX payments_by_fund ON entries (fund, category, country, at) INCLUDE (amount, charity)
    WHERE kind = 'payment';

-- The phone app's list of funds, by charity.
CREATE INDEX funds_by_charity ON funds (charity);
