"""A deployment in three zones at its nightly peak: training phones, a burst of check-ins, and a lost zone."""
