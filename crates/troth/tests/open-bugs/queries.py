"""SQL that does something else than it should."""

from harness import Network, bug_if


def wr6_an_update_with_a_subquery_collides_with_itself(net: Network, trigger: bool) -> None:
    """The result is sound, and PostgreSQL accepts it. The control has a constant for the subquery."""
    net.up("""
        CREATE TABLE lists (id BIGINT PRIMARY KEY, name TEXT NOT NULL);
        CREATE TABLE items (id BIGINT PRIMARY KEY, list BIGINT NOT NULL, place BIGINT NOT NULL,
            UNIQUE (list, place));""")
    net.sql("INSERT INTO lists VALUES (1, 'aid'); INSERT INTO items VALUES (3, 1, 3), (2, 1, 2), (1, 1, 1)")
    chosen = "(SELECT id FROM lists WHERE name = 'aid')" if trigger else "1"
    updated = net.try_sql(f"UPDATE items SET place = place + 1 WHERE list = {chosen}")
    bug_if(updated.get("code") == "unique_violation", "moving every item down by one is rejected as a duplicate")
    assert updated["status"] == "committed", updated
