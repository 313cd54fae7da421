-- It is part of the default schema. Give it after names.sql.
-- Without these indexes a search by name reads every charity's names, of which one charity can add any number.
CREATE INDEX payees_by_name ON payees (name) INCLUDE (charity);
CREATE INDEX categories_by_name ON categories (name) INCLUDE (charity);
