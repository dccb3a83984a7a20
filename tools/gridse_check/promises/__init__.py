"""Black-box check of a cluster's promises: `workload` records client operations, and `checks` evaluates the record."""
