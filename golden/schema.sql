CREATE TABLE funds (
    id      BIGINT PRIMARY KEY,
    charity BIGINT NOT NULL,
    name    TEXT   NOT NULL DEFAULT '',
    budget  BIGINT NOT NULL DEFAULT 0 CHECK (budget >= 0),
    OWNED BY (charity)
);
CREATE INDEX funds_by_charity ON funds (charity);

CREATE TYPE entry_kind AS ENUM ('donation', 'payment');
CREATE TABLE entries (
    id       BIGINT      PRIMARY KEY,
    charity  BIGINT      NOT NULL,
    fund     BIGINT      NOT NULL,
    kind     entry_kind  NOT NULL,
    amount   BIGINT      NOT NULL,
    at       TIMESTAMPTZ(0) NOT NULL,
    party    BIGINT      NOT NULL DEFAULT 0,
    category BIGINT,
    memo     TEXT        NOT NULL DEFAULT '',
    OWNED BY (charity),
    FOREIGN KEY (fund, charity) REFERENCES funds (id, charity)
);
CREATE INDEX entries_audit ON entries (fund, kind, month(at), interleave(magnitude(amount), at)) INCLUDE (charity, category);
CREATE INDEX entries_by_party ON entries (party, at) INCLUDE (amount);
ALTER TABLE entries ADD CONSTRAINT solvent FOR EACH (fund)
    CHECK (sum(amount) FILTER (WHERE kind = 'payment') <= sum(amount) FILTER (WHERE kind = 'donation'));

CREATE TABLE people (
    id     INTEGER PRIMARY KEY,
    name   VARCHAR(20) UNIQUE,
    grade  SMALLINT CHECK (100 / grade <> 7),
    active BOOLEAN,
    boss   INTEGER REFERENCES people (id),
    seen   TIMESTAMP
);
CREATE INDEX people_by_period ON people (year(seen), quarter(seen), active, week(seen)) INCLUDE (name, grade);
CREATE INDEX people_by_hour ON people (day(seen), active, hour(seen));

CREATE TABLE shares (team TEXT, holder BIGINT, part BIGINT, PRIMARY KEY (team, holder));
ALTER TABLE shares ADD CONSTRAINT modest FOR EACH (team) CHECK (sum(part) <= 80 * count(*) + 10 / count(part));

CREATE TABLE documents (
    id       BIGINT PRIMARY KEY,
    title    TEXT UNIQUE,
    revision BIGINT,
    body     TEXT
);
CREATE TABLE comments (
    id    BIGINT PRIMARY KEY,
    title TEXT REFERENCES documents (title),
    body  TEXT CHECK (body NOT LIKE '%sp_m%')
);

CREATE TABLE paths (id BYTEA PRIMARY KEY, n BIGINT, body TEXT);
CREATE TABLE numbers (id BIGINT PRIMARY KEY, n BIGINT, path BYTEA);
CREATE INDEX numbers_by_path ON numbers (path) INCLUDE (n);

CREATE TABLE notes (id BIGINT PRIMARY KEY, topic BIGINT, body TEXT, CHECK (id + topic <> -1), OWNED BY (topic));
ALTER TABLE notes ADD CONSTRAINT few FOR EACH (topic) CHECK (count(*) < 1000);

-- The rest needs version 2 of the rules.

CREATE INDEX payments_by_category ON entries (category, month(at), at) INCLUDE (amount) WHERE kind = 'payment';
CREATE INDEX large_entries ON entries (at) WHERE amount > 16000;

CREATE TABLE gifts (
    id        BIGSERIAL PRIMARY KEY,
    charity   BIGINT NOT NULL,
    token     UUID UNIQUE DEFAULT gen_random_uuid(),
    amount    NUMERIC(12, 2) NOT NULL CHECK (amount * 1.5 < 1000000),
    currency  CHAR(4) NOT NULL DEFAULT 'GBP' CHECK (currency ~ '^[A-Z]{3} $'),
    booked_on DATE DEFAULT current_date CHECK (booked_on <= (now() AT TIME ZONE 'UTC')::date),
    made_at   TIMESTAMPTZ DEFAULT now(),
    seen      TIMESTAMP(2),
    rate      NUMERIC(30, 18),
    OWNED BY (charity)
);
CREATE INDEX gifts_by_month ON gifts (charity, month(booked_on), interleave(magnitude(amount), made_at)) INCLUDE (currency);
ALTER TABLE gifts ADD CONSTRAINT in_credit FOR EACH (charity) CHECK (sum(amount) >= 0);
REVOKE UPDATE (made_at) ON gifts FROM PUBLIC;

CREATE TABLE donors (
    id    SMALLSERIAL PRIMARY KEY,
    name  TEXT CHECK (length(trim(name)) > 0 AND upper(ltrim(rtrim(name))) <> 'NOBODY'),
    email TEXT CHECK (lower(email) = email)
);
CREATE UNIQUE INDEX donors_by_name ON donors (lower(name));

CREATE TABLE books (
    id   BIGINT PRIMARY KEY,
    at   TIMESTAMPTZ(0) DEFAULT now() CHECK (at >= date_trunc('month', now() - 90 * 86400, 'UTC')),
    code CHAR(40) DEFAULT 'a' CHECK (octet_length(code) = 40),
    name TEXT,
    memo TEXT CHECK (memo !~* 'w{3}\.|\d\s')
);
CREATE UNIQUE INDEX books_by_name ON books (upper(name));
REVOKE UPDATE (name) ON books FROM PUBLIC;
REVOKE UPDATE, DELETE ON books FROM PUBLIC;

CREATE VIEW totals AS SELECT fund, sum(amount) AS total FROM entries GROUP BY fund;
COMMENT ON COLUMN entries.amount IS 'In pence';

-- Up to version 3 of the rules, only ASCII letters have a case in these constraints and indexes.

CREATE TABLE places (
    id     BIGSERIAL PRIMARY KEY,
    name   TEXT CHECK (name NOT ILIKE '%école%'),
    code   TEXT CHECK (upper(code) = code),
    mail   TEXT CHECK (lower(mail) = mail),
    memo   TEXT CHECK (memo !~* 'straße|^ж'),
    visits BIGINT NOT NULL DEFAULT 0
);
CREATE UNIQUE INDEX places_by_name ON places (lower(name));
CREATE UNIQUE INDEX places_by_memo ON places (upper(memo));

-- A view does not see a column that is added after it, whether by this file or by a proposal.

CREATE VIEW all_places AS SELECT * FROM places;
ALTER TABLE places ADD COLUMN founded DATE CHECK (founded <= (now() AT TIME ZONE 'UTC')::date);
CREATE VIEW well_places AS SELECT * FROM all_places WHERE name ILIKE 'колод%';
CREATE VIEW all_funds AS SELECT * FROM funds;
CREATE VIEW fund_totals AS SELECT * FROM funds JOIN (SELECT fund AS id, total FROM totals) t USING (id);
COMMENT ON TABLE places IS 'Où nous travaillons';
COMMENT ON VIEW all_places IS 'As they were first declared';
