import sqlalchemy as sa
from alembic import op

revision, down_revision = "3", "2"


def upgrade() -> None:
    op.drop_index("ix_funds_code", "grants")
    op.drop_column("grants", "code")
    op.drop_table("drafts")


def downgrade() -> None:
    op.create_table("drafts", sa.Column("id", sa.BigInteger, primary_key=True), sa.Column("text", sa.Text))
    op.add_column("grants", sa.Column("code", sa.Integer))
    op.create_index("ix_funds_code", "grants", ["code"])
