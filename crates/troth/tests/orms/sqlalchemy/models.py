import enum
import uuid
from datetime import date, datetime
from decimal import Decimal

from sqlalchemy import DateTime, ForeignKey, Numeric, String, create_engine, func
from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column, relationship

engine = create_engine("postgresql://")


class Base(DeclarativeBase):
    pass


class Status(enum.Enum):
    draft = 1
    open = 2


class Grant(Base):
    __tablename__ = "grants"
    id: Mapped[int] = mapped_column(primary_key=True)
    title: Mapped[str] = mapped_column(String(200), unique=True)
    budget: Mapped[Decimal] = mapped_column(Numeric(14, 2))
    status: Mapped[Status] = mapped_column(server_default="draft")
    is_public: Mapped[bool] = mapped_column(server_default="true")
    created: Mapped[datetime] = mapped_column(DateTime(timezone=True), server_default=func.now())
    payments: Mapped[list["Payment"]] = relationship(back_populates="grant", cascade="all, delete-orphan")


class Payment(Base):
    __tablename__ = "payments"
    id: Mapped[uuid.UUID] = mapped_column(primary_key=True, default=uuid.uuid4)
    grant_id: Mapped[int] = mapped_column(ForeignKey("grants.id", ondelete="CASCADE"), index=True)
    amount: Mapped[int]
    paid_on: Mapped[date]
    receipt: Mapped[bytes | None]
    grant: Mapped[Grant] = relationship(back_populates="payments")
