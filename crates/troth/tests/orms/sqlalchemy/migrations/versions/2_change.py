import sqlalchemy as sa
from alembic import op

revision, down_revision = "2", "1"


def upgrade() -> None:
    op.rename_table("funds", "grants")
    op.add_column("grants", sa.Column("is_public", sa.Boolean, nullable=False, server_default="true"))
    op.alter_column("grants", "name", new_column_name="title", type_=sa.String(200))
    op.execute("UPDATE grants SET budget = 40 WHERE budget IS NULL")
    op.alter_column("grants", "budget", nullable=False)
    op.create_unique_constraint(None, "grants", ["title"])
    op.create_index("ix_payments_grant_id", "payments", ["grant_id"])
    op.create_foreign_key(None, "payments", "grants", ["grant_id"], ["id"], ondelete="CASCADE")
