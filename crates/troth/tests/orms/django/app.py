"""Django's own migrations and an application's, then ordinary calls and the admin site. It prints each result."""

import io
import json
import os
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta

import django
from django.core.management import call_command
from django.db import IntegrityError, connection, transaction
from django.db.models import Avg, Case, Count, Exists, F, OuterRef, Q, Subquery, Sum, Value, When, Window
from django.db.models.functions import Concat, Now, TruncMonth
from django.test import Client
from django.utils import timezone

DAY = date(2026, 3, 1)


def show(name: str, result: object) -> None:
    print(f"{name}: {result}")


def migrate() -> None:
    call_command("migrate", no_color=True)
    call_command("makemigrations", check=True)
    with connection.cursor() as cursor:
        introspection = connection.introspection
        show("tables", introspection.table_names())
        for table in ("grants_grant", "grants_payment", "grants_tag"):
            show(table, [(it.name, it.null_ok) for it in introspection.get_table_description(cursor, table)])
            show("relations", introspection.get_relations(cursor, table))
    call_command("inspectdb", "grants_grant_tags")


def write() -> None:
    from django.contrib.auth.models import User
    from grants.models import Grant, Payment, Tag

    grants, payments = Grant.objects, Payment.objects
    show("migrated", list(grants.values("title", "status", "notes", "budget")))
    root = User.objects.create_superuser("root", "root@example.org", "secret")
    grant = grants.create(title="Wells", budget=100)
    grant.notes = "It's deep"
    grant.save()
    made = payments.bulk_create(
        Payment(grant=grant, amount=n + 1, paid_on=DAY + timedelta(n), by=root) for n in range(100)
    )
    show("bulk_create", len({payment.id for payment in made}))
    show("get_or_create", [Tag.objects.get_or_create(name="water")[1] for _ in range(2)])
    show("update_or_create", [Tag.objects.update_or_create(name="food")[1] for _ in range(2)])
    Tag.objects.bulk_create([Tag(name="food"), Tag(name="tents")], ignore_conflicts=True)
    grant.tags.add(*Tag.objects.all())
    grant.tags.set(Tag.objects.exclude(name="food"))
    for payment in made[:3]:
        payment.amount += 1000
    show("bulk_update", payments.bulk_update(made[:3], ["amount"]))

    one = grants.filter(id=grant.id)
    show("F", [one.update(budget=F("budget") - 1), one.update(budget=F("budget") / 2)])
    show("Concat", one.update(title=Concat("title", Value("!"))))
    show("Now", one.update(updated=Now()))
    show("update across a join", payments.filter(grant__status="draft", amount=5).update(paid_on=DAY))
    show("update by icontains", grants.filter(title__icontains="well").update(status="open"))
    show("delete across a join", payments.filter(grant__title="Wells!", amount=6).delete())

    with transaction.atomic():
        payments.create(grant=grants.create(title="Tents", budget=5), amount=1, paid_on=DAY)
        show("select_for_update", one.select_for_update().get().budget)
        try:
            with transaction.atomic():
                Tag.objects.create(name="water")
        except IntegrityError as error:
            show("savepoint", error.__cause__.sqlstate)
    try:
        with transaction.atomic():
            grants.create(title="Undone", budget=1)
            one.update(budget=-1)
    except IntegrityError as error:
        show("rollback", error.__cause__.sqlstate)
    show("cascade", grants.get(title="Tents").delete())

    def add(n: int) -> None:
        with transaction.atomic():
            payments.create(grant=grants.create(title=f"Thread {n}", budget=n), amount=n, paid_on=DAY)
        connection.close()

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(add, range(8)))


def read() -> None:
    from grants.models import Grant, Payment

    grants, payments = Grant.objects.order_by("title"), Payment.objects.order_by("amount", "paid_on")
    joined = payments.select_related("grant", "by").order_by("amount", "grant__title")
    show("select_related", [(it.grant.title, it.by, it.amount) for it in joined[3:8]])
    related = grants.prefetch_related("tags", "payment_set")
    show("prefetch_related", [(sorted(tag.name for tag in it.tags.all()), len(it.payment_set.all())) for it in related])
    totals = grants.annotate(sum=Sum("payment__amount"), n=Count("payment", distinct=True))
    show("annotate", list(totals.values_list("title", "sum", "n")))
    show("aggregate", payments.aggregate(Avg("amount"), large=Count("id", filter=Q(amount__gt=50))))
    show("lookups", grants.filter(Q(title__istartswith="w") | Q(notes__contains="'"), status__in=["open"]).count())
    months = payments.annotate(month=TruncMonth("paid_on")).values("month").annotate(n=Count("id")).order_by("month")
    show("TruncMonth", list(months))
    show("dates", list(payments.dates("paid_on", "year")))
    show("__year, __date", grants.filter(created__year__gte=2020, created__date__gt=date(2020, 1, 1)).count())
    show("recent", grants.filter(updated__gt=timezone.now() - timedelta(1), created__lt=Now() + timedelta(1)).count())
    own = payments.filter(grant=OuterRef("id"))
    last = grants.annotate(last=Subquery(own.order_by("-paid_on").values("amount")[:1])).filter(Exists(own))
    show("Subquery", list(last.values_list("last", flat=True)))
    show(
        "Case",
        list(grants.values_list(Case(When(budget__gt=5, then=Value("large")), default=Value("small")), flat=True)),
    )
    show("Window", list(payments.values_list(Window(Sum("amount"), order_by="amount"), flat=True)[:5]))
    show("iterator", sum(it.amount for it in payments.iterator(chunk_size=40)))
    dump = io.StringIO()
    call_command("dumpdata", "grants", stdout=dump)
    show("dumpdata", len(json.loads(dump.getvalue())))


def administer() -> None:
    from grants.models import Grant, Tag

    client = Client()
    show("login", client.post("/admin/login/", {"username": "root", "password": "secret"}).status_code)
    form = {"title": "Roofs", "status": "open", "budget": 1, "tags": [Tag.objects.get(name="food").id]}
    show("add", client.post("/admin/grants/grant/add/", form).status_code)
    show("search", client.get("/admin/grants/grant/?q=roof").content.count(b">Roofs<"))
    page = f"/admin/grants/grant/{Grant.objects.get(title='Roofs').id}"
    show("change", client.post(f"{page}/change/", {**form, "budget": 2}).status_code)
    show("delete", client.post(f"{page}/delete/", {"post": "yes"}).status_code)
    show("at the end", list(Grant.objects.order_by("title").values_list("title", "status", "budget", "notes")))


os.environ["DJANGO_SETTINGS_MODULE"] = "settings"
django.setup()
migrate()
write()
read()
administer()
