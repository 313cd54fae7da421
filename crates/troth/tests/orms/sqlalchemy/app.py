"""Alembic's migrations, reflection, and ordinary calls of SQLAlchemy's ORM. It prints each result."""

from datetime import date, timedelta
from decimal import Decimal

from alembic import command
from alembic.config import Config
from models import Base, Grant, Payment, Status, engine
from sqlalchemy import delete, extract, func, inspect, select, update
from sqlalchemy.dialects.postgresql import insert
from sqlalchemy.exc import IntegrityError
from sqlalchemy.orm import Session, joinedload, selectinload

DAY = date(2026, 3, 1)


def show(name: str, result: object) -> None:
    print(f"{name}: {result}")


def migrate() -> None:
    config = Config()
    config.set_main_option("script_location", "migrations")
    command.upgrade(config, "head")
    command.downgrade(config, "-1")
    command.upgrade(config, "head")
    command.current(config)
    command.check(config)
    Base.metadata.create_all(engine)
    inspector = inspect(engine)
    show("enums", inspector.get_enums())
    for table in sorted(inspector.get_table_names()):
        show(table, [(it["name"], it["type"], it["nullable"]) for it in inspector.get_columns(table)])
        show("primary key", inspector.get_pk_constraint(table)["constrained_columns"])
        show("foreign keys", inspector.get_foreign_keys(table))
        show("unique", inspector.get_unique_constraints(table))
        show("indexes", inspector.get_indexes(table))


def write(session: Session) -> None:
    payments = [Payment(amount=n, paid_on=DAY + timedelta(n), receipt=bytes([n])) for n in range(50)]
    wells = Grant(title="Wells", budget=Decimal("100.50"), payments=payments)
    others = [Grant(title=title, budget=5, status=Status.open) for title in ("Tents", "Roofs", "Books")]
    session.add_all([wells, *others])
    session.commit()
    show("defaults", (wells.status, wells.is_public, wells.created.tzinfo))

    wells.budget = Grant.budget - 1
    wells.payments.pop(wells.payments.index(payments[0]))
    for grant in others:
        grant.is_public = False
    session.commit()

    upsert = insert(Grant).values([{"title": "Tents", "budget": 2}, {"title": "Stoves", "budget": 3}])
    upsert = upsert.on_conflict_do_update(
        index_elements=["title"], set_={"budget": Grant.budget + upsert.excluded.budget}
    )
    show("upsert", sorted(session.execute(upsert.returning(Grant.title, Grant.budget))))
    show(
        "update",
        session.execute(update(Payment).where(Payment.amount < 5).values(amount=Payment.amount * 100)).rowcount,
    )
    show("delete", session.execute(delete(Payment).where(Payment.amount.in_([7, 8, 9999]))).rowcount)
    session.commit()

    show("for update", session.get(Grant, wells.id, with_for_update=True).budget)
    try:
        with session.begin_nested():
            session.add(Grant(title="Wells", budget=0))
    except IntegrityError as error:
        show("savepoint", error.orig.sqlstate)
    session.delete(others[2])
    session.commit()

    session.add(Grant(title="Undone", budget=0))
    show("before the rollback", session.scalar(select(func.count()).select_from(Grant)))
    session.rollback()


def read(session: Session) -> None:
    grants = select(Grant).order_by(Grant.title)
    for loader in (selectinload, joinedload):
        loaded = session.scalars(grants.options(loader(Grant.payments)).limit(10)).unique()
        show(loader.__name__, [(it.title, it.budget, it.status, it.is_public, len(it.payments)) for it in loaded])
        session.expunge_all()
    totals = (
        select(Grant.title, func.coalesce(func.sum(Payment.amount), 0)).outerjoin(Grant.payments).group_by(Grant.id)
    )
    show("totals", session.execute(totals.order_by(Grant.title)).all())
    month = extract("month", Payment.paid_on).label("month")
    show("months", session.execute(select(month, func.avg(Payment.amount)).group_by(month).order_by(month)).all())
    show("any", [it.title for it in session.scalars(grants.where(Grant.payments.any(Payment.amount > 100)))])
    found = grants.where(
        Grant.title.ilike("%s"), Grant.status == Status.open, Grant.created > func.now() - timedelta(1)
    )
    show("filters", [it.title for it in session.scalars(found)])
    show("contains", session.query(Grant).filter(Grant.title.contains("ee")).count())
    page = select(Payment).order_by(Payment.amount.desc()).limit(3).offset(1)
    show("page", [(it.amount, it.paid_on, it.receipt, it.grant.title) for it in session.scalars(page)])
    show("streamed", sum(session.scalars(select(Payment.amount).execution_options(yield_per=20))))


migrate()
for work in (write, read):
    with Session(engine) as session:
        work(session)
