from typing import ClassVar

from django.conf import settings
from django.db import models


class Tag(models.Model):
    name = models.SlugField(unique=True)


class Grant(models.Model):
    title = models.CharField(max_length=200)
    status = models.CharField(max_length=20, default="draft")
    budget = models.DecimalField(max_digits=14, decimal_places=2)
    notes = models.TextField(blank=True)
    created = models.DateTimeField(auto_now_add=True)
    updated = models.DateTimeField(auto_now=True)
    tags = models.ManyToManyField(Tag)

    class Meta:
        indexes: ClassVar = [models.Index(fields=["status", "-created"], name="grant_status")]
        constraints: ClassVar = [models.CheckConstraint(condition=models.Q(budget__gte=0), name="grant_budget")]


class Payment(models.Model):
    grant = models.ForeignKey(Grant, on_delete=models.CASCADE)
    amount = models.DecimalField(max_digits=14, decimal_places=2)
    paid_on = models.DateField()
    by = models.ForeignKey(settings.AUTH_USER_MODEL, null=True, on_delete=models.SET_NULL)
