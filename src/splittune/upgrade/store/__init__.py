"""Imports the SQL ledgers of releases 0.1.0 to 0.4.0 into the commit log."""
