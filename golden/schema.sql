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
    at       TIMESTAMPTZ NOT NULL,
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
