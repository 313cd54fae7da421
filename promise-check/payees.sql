-- A table beside Openhand's, whose ids are generated, whose names are erased, and whose columns are altered.
CREATE TABLE payees (
    id      BIGSERIAL PRIMARY KEY,
    token   UUID      NOT NULL DEFAULT gen_random_uuid(),
    charity BIGINT    NOT NULL,
    tag     BIGINT    NOT NULL,
    name    TEXT      NOT NULL,
    amount  INTEGER   NOT NULL,
    note    TEXT      NOT NULL DEFAULT 'none',
    spare   BIGINT    NOT NULL DEFAULT 7,
    OWNED BY (charity)
);

ALTER TABLE payees ALTER name SET ERASABLE;
CREATE INDEX payees_by_tag ON payees (charity, tag);
CREATE INDEX payees_by_name ON payees (name);
