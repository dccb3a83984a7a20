"""Exports and reports of a cluster's aggregates (docs/aggregates.md). They need the extra `gridse[report]`."""
