"""A centralized weighted least-squares (WLS) estimator, written from power-grid-model's rules and not from gridse."""
