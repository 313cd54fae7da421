-- For a network that is audited by country and category across all funds. Give this after schema.sql:
--     troth cluster up DIR --schema schema.sql --schema countries.sql
-- At 8M rows, a country's total then takes 3.5 KB of replies and not 76 MB.
-- It is not in schema.sql, because a third index adds 70% to the CPU of every write.
-- See journal/2027-01-05-summarise-charity-category-and-amount.md.

CREATE INDEX entries_by_country ON entries (country, category, kind, interleave(magnitude(amount), at)) INCLUDE (fund);
