-- Names for the numbers in an entry. It is part of the default schema. Give it after schema.sql:
--     troth cluster up DIR --schema schema.sql --schema safeguards.sql --schema closed-books.sql --schema names.sql
-- No entry needs a name, so no foreign key leads here. docs/closed-books.md explains the rules.
--
-- Countries need no table. A network that has these tables writes a country as its numeric code in ISO 3166-1, such as
-- 404 for Kenya, or as 0 if it is unknown.

-- A charity can change its name. The app shows its number beside it, and lists its former names.
CREATE TABLE charities (
    id   BIGINT       PRIMARY KEY,
    name VARCHAR(100) NOT NULL CHECK (name <> ''),
    OWNED BY (id)
);

-- The `party` of a charity's payments. Each charity names its own payees, so none can name another's.
CREATE TABLE payees (
    charity BIGINT,
    id      BIGINT       CHECK (id <> 0),
    name    VARCHAR(100) NOT NULL CHECK (name <> ''),
    PRIMARY KEY (charity, id),
    OWNED BY (charity)
);

-- The `category` of a charity's entries.
CREATE TABLE categories (
    charity BIGINT,
    id      BIGINT,
    name    VARCHAR(100) NOT NULL CHECK (name <> ''),
    PRIMARY KEY (charity, id),
    OWNED BY (charity)
);

-- Another name would rewrite who was paid, and for what, in every past entry.
REVOKE UPDATE, DELETE ON payees FROM PUBLIC;
REVOKE UPDATE, DELETE ON categories FROM PUBLIC;
