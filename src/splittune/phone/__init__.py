"""The client that trains on one user's text."""
