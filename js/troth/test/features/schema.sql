-- The schema that the seeded tests found their networks with. The last release and PostgreSQL must both accept it,
-- so whatever is newer comes by a proposal in workload.ts.

CREATE TYPE flow AS ENUM ('gift', 'payment');
CREATE TABLE funds (id BIGINT PRIMARY KEY, charity BIGINT NOT NULL DEFAULT 1, region TEXT, budget BIGINT,
  CONSTRAINT one_region UNIQUE (region));
CREATE TABLE gifts (id BIGINT PRIMARY KEY, charity BIGINT NOT NULL DEFAULT 1, donor TEXT, kind flow, fund BIGINT,
  amount BIGINT, CONSTRAINT one_donor UNIQUE (donor));
CREATE VIEW whole AS SELECT * FROM gifts;
CREATE VIEW natural_pairs AS SELECT * FROM funds NATURAL JOIN gifts;
CREATE VIEW by_region AS
  SELECT region, sum(amount) AS total FROM funds JOIN gifts ON fund = funds.id GROUP BY region;
CREATE VIEW covered AS SELECT sum(amount) AS total FROM gifts
  WHERE EXISTS (SELECT 1 FROM funds WHERE amount > 0 AND donor <> '' AND kind IS NOT NULL);
CREATE VIEW stacked AS SELECT count(*) AS total FROM whole NATURAL JOIN funds;

-- The background traffic writes to this table, which is too long for one page of an answer or one step of a job.
CREATE TABLE lines (id BIGINT, n BIGINT NOT NULL DEFAULT 0, words TEXT, PRIMARY KEY (id) INCLUDE (n));
