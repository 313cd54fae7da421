import sqlalchemy as sa
from alembic import op

revision, down_revision = "1", None


def upgrade() -> None:
    funds = op.create_table(
        "funds",
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("name", sa.String(50), nullable=False),
        sa.Column("code", sa.Integer, index=True),
        sa.Column("budget", sa.Numeric(14, 2)),
        sa.Column("status", sa.Enum("draft", "open", name="status"), nullable=False, server_default="draft"),
        sa.Column("created", sa.DateTime(timezone=True), nullable=False, server_default=sa.func.now()),
    )
    op.create_table(
        "payments",
        sa.Column("id", sa.Uuid, primary_key=True),
        sa.Column("grant_id", sa.Integer, nullable=False),
        sa.Column("amount", sa.Integer, nullable=False),
        sa.Column("paid_on", sa.Date, nullable=False),
        sa.Column("receipt", sa.LargeBinary),
    )
    op.create_table("drafts", sa.Column("id", sa.BigInteger, primary_key=True), sa.Column("text", sa.Text))
    op.bulk_insert(funds, [{"name": "Seeds", "code": 7}])
