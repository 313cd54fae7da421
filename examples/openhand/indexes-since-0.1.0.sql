-- Gives a network that Troth 0.1.0 founded the indexes that schema.sql has gained since. docs/upgrading.md has the steps.

PROPOSE 'Add the indexes for audits' AS $$
CREATE INDEX entries_by_day ON entries (kind, month(at), day(at), at) INCLUDE (amount, charity);
CREATE INDEX payments_by_category ON entries (category, month(at), interleave(magnitude(amount), at)) INCLUDE (charity)
    WHERE kind = 'payment';
CREATE INDEX payments_by_country ON entries (country, category, month(at), interleave(magnitude(amount), at)) INCLUDE (charity)
    WHERE kind = 'payment';
CREATE INDEX payments_by_charity ON entries (charity, category, month(at), interleave(magnitude(amount), at))
    WHERE kind = 'payment';
CREATE INDEX payments_by_charity_and_country ON entries (charity, country, month(at), day(at), at) INCLUDE (amount)
    WHERE kind = 'payment';
CREATE INDEX payments_by_fund ON entries (fund, category, country, at) INCLUDE (amount, charity)
    WHERE kind = 'payment';
$$;
