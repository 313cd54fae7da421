from typing import ClassVar

from django.db import migrations


class Migration(migrations.Migration):
    dependencies: ClassVar = [("grants", "0002_change")]
    operations: ClassVar = [
        migrations.AlterUniqueTogether("Grant", set()),
        migrations.RemoveField("Grant", "code"),
        migrations.DeleteModel("Draft"),
    ]
