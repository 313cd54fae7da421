from django.contrib import admin
from django.urls import path

from .models import Grant

admin.site.register(Grant, list_display=["title", "status"], search_fields=["title"], date_hierarchy="created")
urlpatterns = [path("admin/", admin.site.urls)]
