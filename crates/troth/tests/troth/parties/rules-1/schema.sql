-- Later rules may reserve these names, or give these types and keys another meaning.
CREATE TYPE uuid AS ENUM ('one', 'two');
CREATE TABLE funds (id BIGINT PRIMARY KEY, charity BIGINT NOT NULL, name TEXT UNIQUE, OWNED BY (charity));
CREATE TABLE begin (
    commit VARCHAR(40) PRIMARY KEY,
    rollback INTEGER DEFAULT 3 CHECK (rollback * 2 > 0),
    abort SMALLINT,
    start TIMESTAMPTZ(6) NOT NULL,
    savepoint TIMESTAMP,
    release BOOLEAN,
    propose BYTEA,
    enact uuid,
    fund BIGINT REFERENCES funds (id)
);
CREATE INDEX ON begin (fund, month(start), interleave(magnitude(rollback), start)) INCLUDE (abort, propose);
