from typing import ClassVar

from django.db import migrations, models


def add_a_grant(apps, _editor) -> None:
    apps.get_model("grants", "Grant").objects.create(name="Seeds", budget=40, code=7)


def key() -> tuple[str, models.Field]:
    return "id", models.BigAutoField(auto_created=True, primary_key=True, serialize=False, verbose_name="ID")


class Migration(migrations.Migration):
    operations: ClassVar = [
        migrations.CreateModel("Draft", [key(), ("text", models.TextField())]),
        migrations.CreateModel("Label", [key(), ("name", models.SlugField())]),
        migrations.CreateModel(
            "Grant",
            [
                key(),
                ("name", models.CharField(max_length=50)),
                ("code", models.PositiveIntegerField(db_index=True)),
                ("budget", models.DecimalField(max_digits=14, decimal_places=2)),
                ("created", models.DateTimeField(auto_now_add=True)),
                ("tags", models.ManyToManyField("grants.Label")),
            ],
            options={"unique_together": {("name", "code")}},
        ),
        migrations.CreateModel(
            "Payment",
            [
                key(),
                ("grant", models.ForeignKey("grants.Grant", on_delete=models.CASCADE)),
                ("amount", models.DecimalField(max_digits=14, decimal_places=2)),
                ("paid_on", models.DateField()),
            ],
        ),
        migrations.RunPython(add_a_grant),
    ]
