"""Requests to aggregators, as shards, other aggregators and operator commands send them."""
