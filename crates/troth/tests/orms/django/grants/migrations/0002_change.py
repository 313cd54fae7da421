from typing import ClassVar

from django.conf import settings
from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies: ClassVar = [("grants", "0001_create"), migrations.swappable_dependency(settings.AUTH_USER_MODEL)]
    operations: ClassVar = [
        migrations.AddField("Grant", "status", models.CharField(max_length=20, default="draft")),
        migrations.AddField("Grant", "notes", models.TextField(blank=True)),
        migrations.AddField("Grant", "updated", models.DateTimeField(auto_now=True)),
        migrations.RenameField("Grant", "name", "title"),
        migrations.AlterField("Grant", "title", models.CharField(max_length=200)),
        migrations.RenameModel("Label", "Tag"),
        migrations.AlterField("Tag", "name", models.SlugField(unique=True)),
        migrations.AddIndex("Grant", models.Index(fields=["status", "-created"], name="grant_status")),
        migrations.AddConstraint(
            "Grant", models.CheckConstraint(condition=models.Q(budget__gte=0), name="grant_budget")
        ),
        migrations.AddField(
            "Payment", "by", models.ForeignKey(settings.AUTH_USER_MODEL, null=True, on_delete=models.SET_NULL)
        ),
    ]
