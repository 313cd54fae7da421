-- For a network whose donations, and not only its payments, are audited by country and category. Give this after schema.sql:
--     troth cluster up DIR --schema schema.sql --schema countries.sql
-- It is not in schema.sql, because it holds every row, and so costs a write as much as all five indexes of payments there.
-- See journal/2027-01-08-indexes-for-audits.md.

CREATE INDEX entries_by_country ON entries (country, category, kind, interleave(magnitude(amount), at)) INCLUDE (fund);
