"""Spark, and the Iceberg tables that it makes for Crossdock to read."""
