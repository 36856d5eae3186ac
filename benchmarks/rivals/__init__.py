"""Published compression schemes on the `Codec` interface, for comparison in `benchmarks.traffic`."""
